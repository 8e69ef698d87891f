"""How long a job of a chain is, and whether the chain gets anywhere."""

import logging
from contextlib import suppress

from gridlink.client import admin
from gridlink.config.cuts import cut_period
from gridlink.config.quantities import duration_text, interval, origin_of
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import Interval, divides
from gridlink.errors import ConfigError
from gridlink.launch.crash_report import RunFailed
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Status

log = logging.getLogger(__name__)

_NOTE = "progress"
_IDLE_JOBS = 3
"""Among a century's monthly jobs, two in a row may well lose a node."""


def job_length(run: RunSpec, text: str | None) -> Interval:
    """That of `--for`, or 0."""
    if text is None:
        return 0
    try:
        length = interval(text, origin_of(run.start, run.calendar))
    except ValueError as error:
        raise ConfigError(f"--for: {error}") from None
    if not (period := cut_period(run)):
        raise ConfigError("--for ends a job at a cut. Give the models checkpoint_every.")
    if not (length and divides(period, length)):
        raise ConfigError(
            f"--for {text} would not always end at a later cut. The run's cuts are "
            f"{duration_text(period)} apart: give a multiple of that, or change checkpoint_every."
        )
    for name, spec in run.components.items():
        if not spec.command and (spec.outputs or spec.checkpoint_every):
            raise ConfigError(
                f"{name} has no command, so it might join before --for has set the job's end. "
                "Give it one, or end the job by run.end."
            )
    return length


def require_progress(
    run: RunSpec, folder: RunFolder, finished: bool, heard: int | None = None
) -> None:
    """Raises `RunFailed` after a job that would ask for a next one, if that is of no use.

    A job that has left no status goes by what its supervisor last `heard`.
    """
    try:
        reached, lack = _progress(run, status := admin.last_status(folder))
    except ConfigError as error:
        return count_job(folder, heard, str(error))
    # The user may repeat a job on purpose.
    count_job(folder, reached + len(status.rewinds) * finished, lack)


def count_job(folder: RunFolder, reached: int | None, lack: str) -> None:
    """The same, for a job that has `reached` this, if that is known."""
    before, idle = _noted(folder)
    reached = before if reached is None else reached
    idle = idle + 1 if reached == before else 0
    write_whole(folder.path / _NOTE, b"%d %d" % (reached, idle))
    if idle >= _IDLE_JOBS:
        raise RunFailed(f"The chain stops: {idle} jobs in a row have shown no progress. {lack}")
    if idle:
        log.warning("This job has shown no progress. %s", lack)


def count_whole_job(folder: RunFolder) -> None:
    """The jobs without progress before it and after it are not in a row."""
    (folder.path / _NOTE).unlink(missing_ok=True)


def count_broken_job(folder: RunFolder, reached: int | None) -> None:
    """The same, if one that has failed or had a signal has `reached` further."""
    before, idle = _noted(folder)
    if idle and reached not in (None, before):
        with suppress(OSError):
            count_whole_job(folder)


def _noted(folder: RunFolder) -> tuple[int, int]:
    """What the chain has reached, and how many jobs have since added nothing."""
    with suppress(OSError, ValueError):
        reached, idle = map(int, (folder.path / _NOTE).read_bytes().split())
        return reached, idle
    return 0, 0


def _progress(run: RunSpec, status: Status) -> tuple[int, str]:
    """A number that grows with what the next job need not repeat, and what to say if it has not."""
    detached = {component.name for component in status.components if component.detached}
    lost = {component.name for component in status.components if component.is_lost}
    names = {
        name
        for name, spec in run.components.items()
        if spec.checkpoint_every and (spec.outputs or name not in detached) and name not in lost
    }
    if times := [(c.restart_time, c.name) for c in status.components if c.name in names]:
        time, name = min(times)
        return sum(time - run.begin for time, _ in times), (
            f"{name} has completed no checkpoint since t={time}. Give the jobs more time, or "
            "shorten checkpoint_every."
        )
    steps = (t for rank in status.ranks for t in (*rank.outputs.values(), *rank.inputs.values()))
    return sum(steps), "no new step was saved. Give the models checkpoint_every."
