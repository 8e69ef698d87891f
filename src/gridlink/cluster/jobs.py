"""Where a job ends. It is settled once, so that every machine, spare and restarted rank agrees."""

from collections.abc import Callable, Collection

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import couplings
from gridlink.config.cuts import cut_period, puts_ahead
from gridlink.config.quantities import duration_text
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import Interval, Months, divides, next_due
from gridlink.errors import ConfigError
from gridlink.wire import messages as m
from gridlink.wire.records import Job
from gridlink.wire.report import Failure


def settle(view: ClusterMetadata, request: m.BeginJob) -> Job:
    """A month that has begun counts as whole. Raises `ConfigError`."""
    job, length = None if request.alone else view.run.job, request.length
    if job and job.length == length:
        return job
    if job and job.generation == view.run.generation:
        given = f"--for {duration_text(job.length)}" if job.length else "no --for"
        raise ConfigError(f"Another machine has begun this job with {given}. Give all the same.")
    cut, end = view.last_cut(), 0
    if length:
        unit = cut_period(view.spec) or length
        if isinstance(length, Months) and not isinstance(unit, Months):
            unit = Months(1, length.origin)
        end = cut - cut % unit + length
        end = _at_closing_puts(view.spec, cut, end - end % (cut_period(view.spec) or 1), length)
    return Job(length, cut, 0 if 0 < view.spec.end <= end else end, view.run.generation)


def _at_closing_puts(run: RunSpec, cut: int, end: int, length: Interval) -> int:
    """A chain that has always ended where its puts ahead are due still does after a broken job."""
    ahead = (each for each in couplings(run.components).values() if puts_ahead(each))
    periods, earlier = {each.output.every for each in ahead}, end
    if not all(divides(period, length) for period in periods):
        return end
    while earlier > cut and any(earlier % period for period in periods):
        earlier -= 1 + (earlier - 1) % (cut_period(run) or length)
    return earlier if earlier > cut else end


def why_futile(
    view: ClusterMetadata, exited: Collection[str], lacks_put: Callable[[str, int], bool]
) -> Failure | None:
    """If one of these components, all of whose ranks have exited, is short of the first cut."""
    if not ((job := view.run.job) and job.end):
        return None
    for name in sorted(exited):
        record = view.components[name]
        cut = next_due(cut_period(view.spec), job.begin)
        counts = name in view.checkpointing_names()
        if counts and record.checkpoint < cut:
            return Failure(
                "UsageError",
                f"The job has made no progress: {name} has exited without its checkpoint at "
                f"t={cut}, so the next job would repeat this one. A model must run up to "
                "link.run.end, and ask checkpoint_due after its last step too. If the run is "
                "over, set run.end.",
            )
        if counts and record.reached < cut and lacks_put(name, cut):
            return Failure(
                "UsageError",
                f"The job has made no progress: {name} has exited without its first put at or "
                f"after t={cut}, to which an input reads ahead, so the next job would repeat this "
                "one. After its loop, a model must make the put at link.next_time, if that is due.",
            )
    return None
