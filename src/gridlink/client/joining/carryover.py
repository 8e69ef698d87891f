"""Cuts a rank's carryover from those of the ranks that had its cells in the last decomposition."""

from collections.abc import Callable, Mapping
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits import is_same_input
from gridlink.config.spec import OutputSpec, RunSpec
from gridlink.config.times.periods import count_due
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints
from gridlink.plan import codec
from gridlink.plan.carryover import Cut, Parts, cut_piece, cut_total
from gridlink.plan.field_groups import gained_pairs
from gridlink.plan.registration import LocalCells, Registration, grid_label
from gridlink.wire.body import Body
from gridlink.wire.carryover import (
    COMPONENT_FILE,
    UNCHECKED,
    ComponentCarryover,
    KeptFeed,
    KeptStream,
    OwnCursors,
    RankCarryover,
    RankPosition,
    buffer,
    load,
    load_component,
    uncomparable,
    unreadable,
)
from gridlink.wire.widening import lineage

_Sources = list[tuple[KeptStream, Cut]]
_SHORT = len(UNCHECKED)


class _OldRank(NamedTuple):
    streams: dict[str, KeptStream]
    grids: dict[str, LocalCells]
    ahead: dict[str, KeptStream]


def inherit(
    place: Path,
    run: RunSpec,
    component: str,
    rank: int,
    registration: Registration,
    history: Callable[[], int],
) -> Body:
    """The body of a `Join`, from the component's folder of carryovers.

    Asking for the run's `history` ends the rank's last life, so it is put off if it can be.
    """
    carried, spec = load_component(place, run, component), run.components[component]
    before = carried.components or run.components
    if component not in before or carried.streams.keys() != before[component].outputs.keys():
        raise unreadable(place / COMPONENT_FILE, "it is another component's")
    outputs, wired, were = before[component].outputs, couplings(run.components), couplings(before)
    wired = {key: each for key, each in wired.items() if is_same_input(were.get(key), each)}
    owners = {output.grid: carried.owners_of(output.grid) for output in outputs.values()}

    @cache
    def old_rank(rank: int) -> _OldRank:
        old = load(place / str(rank), RankCarryover, carried.files.get(rank))
        grids = codec.decode(old.registration, Registration).grids
        if _progress(old) != _progress(carried) or not _are_its_cells(rank, grids, owners):
            raise unreadable(place / str(rank), "it is another rank's, or from another job")
        return _OldRank(old.streams, grids, old.ahead)

    def cut_stream(name: str, output: OutputSpec) -> KeptStream:
        index = registration.grids[output.grid].piece_index
        sources, digests, outline = [], None, carried.streams[name]
        lost = {}
        for owner in np.unique(owners[output.grid][index]).tolist():
            old = old_rank(owner)
            old_index = old.grids[output.grid].piece_index
            _, *rows = np.intersect1d(old_index, index, assume_unique=True, return_indices=True)
            source = old.streams[name]
            if np.array_equal(old_index, index):
                lost = source.lost
                if name in old.ahead:
                    source, outline = old.ahead[name], _own_outline(old.ahead[name], outline, wired)
                digests = source.digests
            elif source.lost and carried.must_compare(history()):
                raise ConfigError(uncomparable(component, name, source, "on other cells"))
            sources.append((source, Cut(*rows)))
        stream = KeptStream(outline.next, b"", {})
        for key, wanted in outline.feeds.items():
            if key in wired:
                feeds = [(old.feeds[key], cut) for old, cut in sources]
                stream.feeds[key] = _cut_feed(were[key], wired[key], wanted, len(index), feeds)
                stream.feeds[key].paired_from = wanted.paired_from | gained_pairs(
                    were[key], wired[key], max(outline.next, carried.furthest.get(name, 0))
                )
        if output.fields.keys() == outputs[name].fields.keys():
            stream.lost = lost
            stream.digests = (
                _digests(output, wired, stream, sources) if digests is None else digests
            )
        return stream

    for grid, share in registration.grids.items():
        if grid in carried.digests:
            digests = lineage(place.parents[1], share.digest)
            _check_grid(carried, grid, rank, share, old_rank, digests)
    streams = {
        name: cut_stream(name, output)
        if carried.has_output(component, name, output)
        else KeptStream(carried.beginning_of(before[component], output), b"", {})
        for name, output in spec.outputs.items()
    }
    encoded = codec.encode(registration)
    own = carried.own.get(rank)
    if own and own.registration != Body.of(encoded).digest:
        own = own if _keeps_its_cells(old_rank(rank).grids, registration.grids) else None
    standing = _standing(carried, own)
    cursors = {name: at for name, at in standing.cursors.items() if f"{component}.{name}" in wired}
    standing = msgspec.structs.replace(standing, cursors=cursors)
    return Body.of(msgspec.msgpack.encode(RankCarryover(memoryview(encoded), standing, streams)))


def _own_outline(own: KeptStream, common: KeptStream, wired: Mapping[str, Coupling]) -> KeptStream:
    """What a rank that is ahead takes: nothing that the edit has made unfit for use.

    One plan serves an input's old fields and its new, which may need a rank that the old did not.
    """
    feeds = {}
    for key, feed in own.feeds.items():
        shared = common.feeds[key]
        cuts = {
            put: copy
            for put, copy in feed.cuts.items()
            if not copy.partial and copy.floor >= max(shared.floor, shared.whole_from)
        } | shared.cuts
        feeds[key] = msgspec.structs.replace(feed, floor=max(feed.floor, shared.floor), cuts=cuts)
        if key in wired and wired[key].input.versions:
            feeds[key].reach_back(wired[key], shared.floor, own.next)
    return KeptStream(own.next, b"", feeds)


def _keeps_its_cells(old: Mapping[str, LocalCells], new: Mapping[str, LocalCells]) -> bool:
    """An edit may have added or removed grids, or have asked for more about one."""
    return all(
        codec.encode(old[grid].as_given()) == codec.encode(new[grid].as_given())
        for grid in old.keys() & new.keys()
    )


def _standing(carried: ComponentCarryover, own: OwnCursors | None) -> RankPosition:
    common = carried.standing
    if own:
        return msgspec.structs.replace(common, cursors=common.cursors | own.cursors)
    if carried.uneven:
        raise ConfigError(
            f'its component\'s ranks stopped at different reads of "{carried.uneven[0]}", which '
            "are kept only for their own cells. Join with the same ranks and cells as before. "
            "They can change once all the ranks are at one read."
        )
    return common


def _progress(kept: RankCarryover | ComponentCarryover) -> tuple[RankPosition, dict[str, int]]:
    return kept.standing, {name: stream.next for name, stream in kept.streams.items()}


def _are_its_cells(rank: int, grids: Mapping[str, LocalCells], owners: Mapping[str, Ints]) -> bool:
    """With a sound file that is not this rank's, its cells would be taken for invalid."""
    for grid, owner in owners.items():
        share, listed = grids.get(grid), np.flatnonzero(owner == rank)
        if share is None or not np.isin(listed, share.cells.index).all():
            return False
        if not np.isin(share.piece_index, listed).all():
            return False
    return True


def _check_grid(
    carried: ComponentCarryover,
    grid: str,
    rank: int,
    share: LocalCells,
    old_rank: Callable[[int], _OldRank],
    digests: list[str],
) -> None:
    """Cells that were masked under the earlier of its `digests` are invalid in the kept steps."""
    changed = ConfigError(
        f"{grid_label(grid)} or its mask differs from the one that the run had before its "
        "decomposition changed. Join with the same one, or start the run in a new folder."
    )
    if carried.digests[grid] not in digests:
        raise changed
    cells = share.cells
    owners = carried.owners_of(grid)[cells.index]
    if len(strange := cells.index[cells.mask & (owners < 0)]):
        raise ConfigError(
            f"cell {strange[0]} of {grid_label(grid)} belonged to no rank before the decomposition "
            "changed, so no steps were kept for it. Leave it out, or start the run in a new folder."
        )
    if share.partial:  # Its digest is of the shape alone.
        for owner in np.unique(owners[owners >= 0]).tolist():
            own, old = cells.take(owners == owner), old_rank(owner).grids[grid].cells
            if codec.encode(own) != codec.encode(old.take(np.searchsorted(old.index, own.index))):
                # A halo may always have differed from its owner's cells.
                before = old_rank(rank).grids[grid].as_given() if rank in carried.files else None
                if codec.encode(before) == codec.encode(share.as_given()):
                    return
                raise changed


def _cut_feed(
    was: Coupling,
    coupling: Coupling,
    wanted: KeptFeed,
    rows: int,
    sources: list[tuple[KeptFeed, Cut]],
) -> KeptFeed:
    """Where an old rank lacks a read, no rank that may still ask for it needs those cells."""

    def parts(kept: Callable[[KeptFeed], dict[int, memoryview]], time: int) -> Parts:
        found = ((kept(old).get(time), cut) for old, cut in sources)
        return [(buffer(block), cut) for block, cut in found if block is not None]

    feed = KeptFeed(wanted.floor, whole_from=wanted.whole_from, partial=wanted.partial)
    for read in wanted.reads:
        found = parts(lambda old: old.reads, read)
        if coupling.reduced:
            feed.reads[read] = cut_total(coupling, coupling.window(read)[1], rows, found, was).data
        else:
            feed.reads[read] = cut_piece(coupling.output, rows, found, was.output).data
    for time in wanted.totals:
        feed.totals[time] = cut_total(
            coupling, time, rows, parts(lambda f: f.totals, time), was
        ).data
    for time in wanted.grafts:
        if found := parts(lambda old: old.grafts, time):
            feed.grafts[time] = cut_total(coupling, time, rows, found, was, graft=True).data
    for put, copy in wanted.cuts.items():
        feed.cuts[put] = _cut_feed(
            was, coupling, copy, rows, [(f.cuts[put], c) for f, c in sources if put in f.cuts]
        )
    return feed


def _digests(
    output: OutputSpec, wired: Mapping[str, Coupling], stream: KeptStream, sources: _Sources
) -> bytes:
    """A replay can be compared where a piece was cut wholly from pieces that were really put."""

    def was_put(old: KeptStream, key: str, read: int, age: int) -> bool:
        piece, start = old.feeds[key].reads.get(read), len(old.digests) - age * _SHORT
        saved = old.digests[start : start + _SHORT] if start >= 0 else b""
        return piece is not None and _digest(piece) == saved

    by_age = {}
    for key, feed in stream.feeds.items():
        for read, piece in () if wired[key].reduced else feed.reads.items():
            age = count_due(output.every, wired[key].window(read)[1], stream.next)
            if age not in by_age and all(was_put(old, key, read, age) for old, _ in sources):
                by_age[age] = _digest(piece)
    return b"".join(by_age.get(age, UNCHECKED) for age in range(max(by_age, default=0), 0, -1))


def _digest(piece: memoryview) -> bytes:
    return Body(buffer(piece)).digest[:_SHORT]
