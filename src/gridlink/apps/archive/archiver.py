"""One rank of the archiver. It asks for a read only when the one before is on disk."""

import logging
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from gridlink import Grid, Link
from gridlink.apps.archive.input_writer import InputWriter
from gridlink.apps.archive.sourceless import Siblings, earliest_guest_read
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.termination import Terminated, Termination
from gridlink.apps.archive.unfinished import unfinished
from gridlink.apps.consumer import Consumer, OnFrame, Read, is_sourceless
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.spec import Coupling, MergedCoupling
from gridlink.util.full_disk import when_there_is_room

log = logging.getLogger(__name__)
_MOST_MOVES = 3
_LAST_READ = 1.0
"""Seconds for a guest's other ranks to begin the file of a read that came as the run stopped."""


def archive(
    consumer: Consumer, out: Path, monthly: bool = False, on_frame: OnFrame | None = None
) -> None:
    """Write every read into `out`, until the streams end or the run stops."""
    consumer.handle.hold()
    grid_of = cache(consumer.handle.grid)
    defaults: list[Grid] = []

    def offered(couplings: Sequence[Coupling]) -> Iterator[Grid]:
        for grid in _source_grids(grid_of, couplings):
            defaults.append(grid)
            yield grid

    grids, writers = consumer.grids(offered), {}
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
        links.append(link)
        for writer in writers.values():
            _persistently(partial(writer.follow, link), link, out)

    def released(name: str, t: int) -> None:
        writers[name].require(t)

    def store(read: Read) -> None:
        writer, alone = writers[read.name], is_sourceless(read.link, read.name)
        if alone:
            latest[read.name] = read
            if read.time < earliest.get(read.name, 0) and not writer.is_begun(read.time):
                return
        _persistently(partial(writer.store, read), read.link, out)

    def take(read: Read) -> None:
        if on_frame:
            on_frame(read)
        if not len(read.cells):  # There may be more ranks than cells.
            return
        if alone := is_sourceless(read.link, read.name):
            termination.arm()
        with termination.held():
            store(read)
        writer = writers[read.name]
        if alone and (read.time >= earliest.get(read.name, 0) or writer.is_begun(read.time)):
            siblings.keep_near(writer, read)

    def catch_up() -> None:
        """Without sources a rank holds no step, so the files it is behind with cannot wait."""
        for name, last in list(latest.items()):
            for read in writers[name].begun_after(last):
                store(read)

    latest: dict[str, Read] = {}
    """Of each input without sources."""
    termination = Termination()
    links: list[Link] = []
    guest, siblings, earliest = consumer.inputs is not None, Siblings(consumer.handle), {}
    if guest and consumer.spec.ranks > 1:
        for name, coupling in consumer.couplings.items():
            earliest[name] = earliest_guest_read(consumer.handle, coupling)
    with (
        consumer.reads(
            grids,
            patient=guest,
            leave_on=KeyboardInterrupt,
            on_end=ended,
            on_join=joined,
            on_released=released,
        ) as reads,
        termination.passed_on(),
    ):
        try:
            with suppress(Terminated), termination.interruptible():
                for read in reads:
                    take(read)
        except RunStopped as error:  # The rest of the reads are for the ranks of its next job.
            if not consumer.handle.stopped:
                log.warning("%s", error)
                return
        with suppress(RunStopped):  # It was rewound.
            catch_up()
            if guest and latest and consumer.handle.stopped:
                time.sleep(_LAST_READ)
                catch_up()
        for writer in writers.values():
            _persistently(writer.close, links[0], out)


def _source_grids(
    grid_of: Callable[[str, str], Grid], couplings: Sequence[Coupling]
) -> Iterator[Grid]:
    """All have the same cells. 0.3.0 took no more than those, and one input takes its source's."""
    yield (common := _common_source(grid_of, couplings))
    yield bare(common)
    yield from (grid_of(each.producer, each.output.grid) for each in couplings)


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


def _persistently(write: Callable[[], None], link: Link, out: Path) -> None:
    """Through a full disk, and through a move of the archive just then."""
    who = f"{link.component} rank {link.rank}"
    for _ in range(_MOST_MOVES):
        with suppress(FileNotFoundError):
            return when_there_is_room(write, out, who, link.explain)
    return when_there_is_room(write, out, who, link.explain)
