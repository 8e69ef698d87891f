"""One rank of the archiver. It asks for a read only when the one before is on disk."""

import logging
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from gridlink import Grid, Link
from gridlink.apps.archive.earlier_folders import (
    EarlierFolder,
    Handover,
    archived_runs,
    earlier_folders,
    has_drafts,
    has_shares,
    is_first_of_a_copy,
    note_folder,
)
from gridlink.apps.archive.input_writer import InputWriter
from gridlink.apps.archive.lives import Lives
from gridlink.apps.archive.peers import Peers
from gridlink.apps.archive.sourceless import shares_written, without_sources
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.unfinished import unfinished
from gridlink.apps.consumer import Consumer, OnFrame, Read
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.spec import Coupling, MergedCoupling
from gridlink.util.file_errors import StrictPath
from gridlink.util.full_disk import when_there_is_room

log = logging.getLogger(__name__)
_MOST_MOVES = 3


def archive(
    consumer: Consumer, out: Path, monthly: bool = False, on_frame: OnFrame | None = None
) -> None:
    """Write every read into `out`, until the streams end or the run stops."""
    out = StrictPath(out)
    consumer.handle.hold()
    grid_of, lives = cache(consumer.handle.grid), Lives(consumer.handle)
    defaults: list[Grid] = []

    def offered(couplings: Sequence[Coupling]) -> Iterator[Grid]:
        for grid in _source_grids(grid_of, couplings):
            defaults.append(grid)
            yield grid

    @cache
    def peers(name: str) -> Peers:
        share = partial(consumer.share, grids[consumer.couplings[name].input.grid])
        return Peers(consumer.handle, links[0], name, share)

    grids, writers, new_writer = consumer.grids(offered), {}, {}
    for name, coupling in consumer.couplings.items():
        grid = grids[coupling.input.grid]
        source = partial(grid_of, coupling.producer, coupling.output.grid)
        target = Target(coupling, source() if grid in defaults else grid, source)
        new_writer[name] = partial(
            InputWriter,
            consumer.handle,
            target,
            monthly=monthly,
            lives=lives,
            peers=partial(peers, name),
            ancestors=archived_runs(consumer.handle),
        )
        writers[name] = new_writer[name](consumer.share(grid), out)

    def ended(name: str, t: int) -> None:
        coupling = consumer.couplings[name]
        if consumer.own_rank == 0 and coupling.spans and not isinstance(coupling, MergedCoupling):
            with suppress(Timeout, RunStopped):
                if why := unfinished(consumer.handle, consumer.run, coupling, t):
                    log.warning(
                        "%s: %s is not written. %s", coupling.key, writers[name].file_of(t), why
                    )

    def joined(link: Link) -> None:
        if link.run_id and consumer.inputs is None:
            with suppress(RunStopped):
                consumer.handle.declare_archiver(consumer.name)
        if link.run_id:
            _persistently(lives.begin, link, out)
        if link.run_id and (consumer.inputs is None or lives.own):
            _persistently(partial(note_folder, consumer.handle, link, out), link, out)
        links.append(link)
        for writer in writers.values():
            _persistently(partial(writer.follow, link), link, out)
        for name, writer in writers.items():
            _persistently(partial(writer.withdraw, link), link, out)
            if link.run_id and consumer.inputs is None and writer.cells:
                folders[name] = earlier_folders(consumer.handle, link, name, out)
            for folder in filter(has_shares, folders.get(name, [])):
                with suppress(ConfigError):  # It has another run's files by now.
                    old = new_writer[name](writer.cells, folder)
                    _persistently(partial(old.withdraw, link), link, folder)
                    handovers[name][folder] = Handover(old, partial(new_writer[name], out=out))
            peers(name).has_withdrawn()

    def released(name: str, t: int) -> None:
        writers[name].require(t)

    def writers_of(read: Read, shares: list[int], folder: Path) -> list[InputWriter]:
        found = []
        for rank in shares:
            if rank == consumer.own_rank and folder == out:
                found.append(writers[read.name])
                continue
            cells, is_others = consumer.share(read.grid, rank), rank != consumer.own_rank
            found.append(new_writer[read.name](cells, folder, sourceless=is_others))
            _persistently(partial(found[-1].follow, read.link, folder != out), read.link, folder)
        return found

    def store(writer: InputWriter, read: Read) -> None:
        share = without_sources(read, writer.cells, read.time) if writer.sourceless else read
        _persistently(partial(writer.store, share), read.link, writer.out)

    def take(read: Read) -> None:
        if on_frame:
            on_frame(read)
        if not len(read.cells):  # There may be more ranks than cells.
            return
        if read.name not in at_work:
            shares = shares_written(read, consumer.spec.ranks, peers(read.name).sourceless)
            at_work[read.name] = writers_of(read, shares, out)
            if left := folders.get(read.name, []) if shares else []:
                inherit = partial(writers[read.name].inherit_blanks, left, read.link.rewinds)
                _persistently(inherit, read.link, out)
            earlier[read.name] = {
                each: EarlierFolder(partial(writers_of, read, shares, each), store)
                for each in left
                if each in handovers[read.name] and has_drafts(each)
            }
        is_elsewhere = [folder.finishes(read) for folder in earlier[read.name].values()]
        if at_work[read.name] and not any(is_elsewhere):
            for handover in handovers[read.name].values():
                _persistently(partial(handover.copy, read), read.link, out)
        for writer in at_work[read.name]:
            store(writer, read)
        is_owed = not (read.repeated or any(is_elsewhere) or is_first_of_a_copy(read.link, out))
        if at_work[read.name] and is_owed:
            owe = partial(writers[read.name].owe, read, folders.get(read.name, []))
            _persistently(owe, read.link, out)

    at_work: dict[str, list[InputWriter]] = {}
    """For each input that has been read. This rank's own cells come first."""
    folders: dict[str, list[Path]] = {}
    """For each input, those of earlier jobs."""
    earlier: dict[str, dict[Path, EarlierFolder]] = {}
    handovers: dict[str, dict[Path, Handover]] = {name: {} for name in writers}
    links: list[Link] = []
    with (
        consumer.handle.as_archiver(),
        consumer.reads(
            grids,
            patient=consumer.inputs is not None,
            leave_on=KeyboardInterrupt,
            on_end=ended,
            on_join=joined,
            on_released=released,
        ) as reads,
    ):
        try:
            for read in reads:
                take(read)
        except RunStopped as error:  # The rest of the reads are for the ranks of its next job.
            if not consumer.handle.stopped:
                log.warning("%s", error)
                return
        for name, own in writers.items():
            for writer in at_work.get(name, [own]):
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
