"""One rank of the archiver. It asks for a read only when the one before is on disk."""

import errno
import logging
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path

from gridlink import Grid, Link
from gridlink.apps.archive.input_writer import InputWriter
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.unfinished import unfinished
from gridlink.apps.consumer import Consumer, OnEnd, OnFrame, Read
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.spec import Coupling, MergedCoupling

log = logging.getLogger(__name__)
_FULL = errno.ENOSPC, errno.EDQUOT
_REMINDER_SECONDS = 60


def archive(
    consumer: Consumer, out: Path, monthly: bool = False, on_frame: OnFrame | None = None
) -> None:
    """Write every read into `out`, until the streams end or the run stops."""
    consumer.handle.hold()
    grid_of = cache(consumer.handle.grid)
    defaults: list[Grid] = []

    def default(couplings: Sequence[Coupling]) -> Grid:
        defaults.append(_common_source(grid_of, couplings))
        return defaults[-1]

    grids, writers = consumer.grids(default), {}
    for name, coupling in consumer.couplings.items():
        grid = grids[coupling.input.grid]
        source = partial(grid_of, coupling.producer, coupling.output.grid)
        target = Target(coupling, source() if grid in defaults else grid, source)
        writers[name] = InputWriter(
            consumer.handle, target, consumer.share(grid), out, monthly=monthly
        )

    def ended(name: str, t: int) -> None:
        coupling = consumer.couplings[name]
        if consumer.own_rank == 0 and coupling.span and not isinstance(coupling, MergedCoupling):
            with suppress(Timeout, RunStopped):
                if why := unfinished(consumer.handle, consumer.run, coupling, t):
                    log.warning(
                        "%s: %s is not written. %s", coupling.key, writers[name].file_of(t), why
                    )

    def joined(link: Link) -> None:
        if link.run_id and consumer.inputs is None:
            with suppress(RunStopped):
                consumer.handle.declare_archiver(consumer.name)
        for writer in writers.values():
            writer.follow(link)

    with ExitStack() as stack:
        try:
            reads = _join(stack, consumer, grids, ended, joined)
        except ConfigError:
            # A rank's cells are fixed by its first join, which may have been under 0.3.0.
            earlier = {
                name: bare(grid) if grid in defaults else grid for name, grid in grids.items()
            }
            if all(earlier[name].digest == grid.digest for name, grid in grids.items()):
                raise
            reads = _join(stack, consumer, earlier, ended, joined)
        stack.enter_context(suppress(RunStopped))
        for read in reads:
            if on_frame:
                on_frame(read)
            if len(read.cells):  # There may be more ranks than cells.
                _store_when_there_is_room(writers[read.name], read, out)
        for writer in writers.values():
            writer.close()


def _join(
    stack: ExitStack,
    consumer: Consumer,
    grids: Mapping[str, Grid],
    on_end: OnEnd,
    on_join: Callable[[Link], None],
) -> Iterator[Read]:
    guest = consumer.inputs is not None
    reads = consumer.reads(
        grids, patient=guest, leave_on=KeyboardInterrupt, on_end=on_end, on_join=on_join
    )
    return stack.enter_context(reads)


def _common_source(grid_of: Callable[[str, str], Grid], couplings: Sequence[Coupling]) -> Grid:
    for each in couplings:
        if isinstance(each, MergedCoupling):
            raise ConfigError(
                f"{each.key} is a merge, so no one source gives it a grid. Name a grid for it in "
                "the run file, or with --grid."
            )
    grids = [grid_of(each.producer, each.output.grid) for each in couplings]
    if len({grid.digest for grid in grids}) == 1:
        return grids[0]
    if len({bare(grid).digest for grid in grids}) == 1:
        return grids[0] if grids[0].parallels else bare(grids[0])
    raise ConfigError(
        f"{' and '.join(each.key for each in couplings)} share one grid, but their sources do "
        'not. Give each input a grid name of its own, as in grid = "sea", or choose one '
        "grid for all with --grid."
    )


def _store_when_there_is_room(writer: InputWriter, read: Read, out: Path) -> None:
    who = f"{read.link.component} rank {read.link.rank}"
    told, moves = None, 0
    while True:
        try:
            writer.store(read)
            break
        except FileNotFoundError:
            if (moves := moves + 1) > 3:  # Else the folder was moved away just then.
                raise
        except OSError as error:
            if error.errno not in _FULL:
                raise
            read.link.explain(f"{error.strerror} in {out}")
            if told is None or time.monotonic() - told > _REMINDER_SECONDS:
                told = time.monotonic()
                log.error(
                    '%s cannot write "%s" at t=%d to %s: %s. Nothing is lost, and the run waits '
                    "until there is room.",
                    *(who, read.name, read.time, out, error.strerror),
                )
            time.sleep(0.5)
    if told is not None:
        read.link.explain("")
        log.warning("%s has room in %s again.", who, out)
