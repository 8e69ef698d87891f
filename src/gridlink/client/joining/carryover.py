"""Cuts a rank's carryover from those of the ranks that had its cells in the last decomposition."""

import math
from collections.abc import Callable, Mapping
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from gridlink.client.joining.seams import SeamFeed, with_seams
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits.effects import is_same_input
from gridlink.config.spec import OutputSpec, RunSpec
from gridlink.config.times.periods import count_due
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints, distinct
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.carryover import Cut, Parts, cut_piece, cut_total, retimed
from gridlink.plan.field_groups import gained_pairs
from gridlink.plan.registration import Registration, grid_label, has_same_cells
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

_Sources = list[tuple[KeptStream, Registration]]
_SHORT = len(UNCHECKED)


class _OldRank(NamedTuple):
    streams: dict[str, KeptStream]
    registration: Registration
    ahead: dict[str, KeptStream]


def inherit(
    place: Path,
    run: RunSpec,
    component: str,
    rank: int,
    registration: Registration,
    history: Callable[[], int],
    grids: Mapping[str, Grid] = {},
) -> Body:
    """The body of a `Join`, from the component's folder of carryovers.

    Asking for the run's `history` ends the rank's last life, so it is put off if it can be.
    """
    heir = _Heir(place, run, component, rank, registration)
    for grid in registration.grids.keys() & heir.carried.digests.keys():
        heir.check(grid, history)
    heir.add_seams(grids)
    streams = {name: heir.stream(name, history) for name in run.components[component].outputs}
    encoded = codec.encode(registration)
    body = RankCarryover(memoryview(encoded), heir.position(Body.of(encoded).digest), streams)
    if heir.registration.seams:
        body.with_seams = memoryview(codec.encode(heir.registration))
    return Body.of(msgspec.msgpack.encode(body))


class _Heir:
    def __init__(
        self, place: Path, run: RunSpec, component: str, rank: int, registration: Registration
    ) -> None:
        self._place, self._component, self._rank = place, component, rank
        self.registration, self._spec = registration, run.components[component]
        self.carried = carried = load_component(place, run, component)
        before = carried.components or run.components
        if component not in before or carried.streams.keys() != before[component].outputs.keys():
            raise unreadable(place / COMPONENT_FILE, "it is another component's")
        self._before, self._were = before[component], couplings(before)
        self._wired = {
            key: each
            for key, each in couplings(run.components).items()
            if carried.origins is not None or is_same_input(self._were.get(key), each)
        }
        written = {output.grid for output in self._before.outputs.values()}
        self._owners = {grid: carried.owners_of(grid) for grid in written & carried.owners.keys()}
        self._old = cache(self._load)

    def _load(self, rank: int) -> _OldRank:
        old = load(file := self._place / str(rank), RankCarryover, self.carried.files.get(rank))
        cells = codec.decode(old.registration, Registration)
        is_its_own = _progress(old) == _progress(self.carried)
        if not (is_its_own and _are_its_cells(rank, cells, self._owners)):
            raise unreadable(file, "it is another rank's, or from another job")
        return _OldRank(old.streams, cells, old.ahead)

    def check(self, grid: str, history: Callable[[], int]) -> None:
        """Raises `ConfigError` unless the run had this grid, with this mask or one that may go."""
        carried, share = self.carried, self.registration.grids[grid]
        cells, owners = share.cells, carried.owners_of(grid)
        changed = ConfigError(
            f"{grid_label(grid)} or its mask differs from the one that the run had before its "
            "last edit. Only a mask can change, with --remask. Another grid needs a new run."
        )
        is_known = carried.digests[grid] in lineage(self._place.parents[1], share.digest)
        if not (is_known or (carried.remasks and math.prod(cells.shape) == len(owners))):
            raise changed
        owners = owners[cells.index]
        if len(strange := cells.index[cells.mask & (owners < 0)]) and not carried.remasks:
            raise ConfigError(
                f"cell {strange[0]} of {grid_label(grid)} belonged to no rank before the "
                "last edit, so no steps were kept for it. Leave it out, or add --remask."
            )
        obstacle, until_a_rewind = carried.fixed_masks.get(grid, ("", False))
        if until_a_rewind and history() > carried.standing.history:
            obstacle = ""
        if obstacle:
            changed = ConfigError(f"the mask of {grid_label(grid)} cannot change yet: {obstacle}")
            if len(strange) or share.digest != carried.digests[grid]:
                raise changed
        if is_known and not share.partial:  # A partial grid's digest is of its shape alone.
            return
        own = np.zeros(len(cells), bool)  # A halo may always have differed from its owner's cells.
        own[share.places.ravel()[slice(None) if share.halo is None else ~share.halo]] = True
        for owner in distinct(owners[own]).tolist():
            old = self._old(owner).registration.grids[grid].cells
            if not _are_alike(
                cells.take(own & (owners == owner)), old, carried.remasks and not obstacle
            ):
                had = self._old(self._rank).registration if self._rank in carried.files else None
                if not (share.partial and had and has_same_cells(had.grids, {grid: share})):
                    raise changed

    def add_seams(self, grids: Mapping[str, Grid]) -> None:
        origins = self.carried.origins or {}
        for grid, owners in sorted(self._owners.items()):
            feeds = [
                SeamFeed(self._were[key], self._wired[key], stream.next, origins.get(key, {}))
                for stream in self.carried.streams.values()
                for key in stream.feeds
                if key in self._wired
                if self._wired[key].input.seams and self._wired[key].output.grid == grid
            ]
            if feeds:
                adopted = [r for r in self.carried.files if r % self._spec.ranks == self._rank]
                sources = distinct(owners[self.registration.rows(grid, False)]).tolist()
                olds = {rank: self._old(rank).registration for rank in {*adopted, *sources}}
                self.registration = with_seams(
                    self.registration, grids.get(grid), feeds, olds, adopted, self.carried.remasks
                )

    def stream(self, name: str, history: Callable[[], int]) -> KeptStream:
        carried, output, wired = self.carried, self._spec.outputs[name], self._wired
        if not carried.has_output(self._component, name, output):
            return KeptStream(carried.beginning_of(self._before, output), b"", {})
        index, owners = self.registration.rows(output.grid, True), self._owners.get(output.grid)
        sources, digests, outline, lost = _Sources(), None, carried.streams[name], {}
        for owner in () if owners is None else distinct(owners[index]).tolist():
            old = self._old(owner)
            source = old.streams[name]
            if np.array_equal(old.registration.rows(output.grid, True), index):
                lost = source.lost
                if name in old.ahead:
                    source, outline = old.ahead[name], _own_outline(old.ahead[name], outline, wired)
                digests = source.digests
            elif source.lost and carried.must_compare(history()):
                raise ConfigError(uncomparable(self._component, name, source, "on other cells"))
            sources.append((source, old.registration))
        stream = KeptStream(outline.next, b"", {})
        for key in filter(wired.__contains__, outline.feeds):
            was, wanted, origins = self._were[key], outline.feeds[key], carried.origins or {}
            cutter = _FeedCutter(was, wired[key], self.registration, origins.get(key))
            stream.feeds[key] = feed = cutter.cut(wanted, [(s.feeds[key], r) for s, r in sources])
            if key in origins:
                feed.cuts = {outline.next: msgspec.structs.replace(feed)}
            unput = max(outline.next, carried.furthest.get(name, 0))
            feed.paired_from = wanted.paired_from | gained_pairs(was, wired[key], unput)
        if output.fields.keys() == self._before.outputs[name].fields.keys():
            stream.lost = lost
            stream.digests = (
                _digests(output, wired, stream, sources) if digests is None else digests
            )
        return stream

    def position(self, digest: bytes) -> RankPosition:
        """`digest` is that of the rank's registration."""
        own = self.carried.own.get(self._rank)
        if own and own.registration != digest:
            old = self._old(self._rank).registration
            own = own if has_same_cells(old.grids, self.registration.grids) else None
        standing = _standing(self.carried, own)
        names = {c.name for c in self._wired.values() if c.consumer == self._component}
        cursors = {name: at for name, at in standing.cursors.items() if name in names}
        for name in cursors.keys() & self.carried.whole_from.keys():
            if self._may_need_more(self._wired[f"{self._component}.{name}"].input.grid):
                first, (kept, unread, reach) = self.carried.whole_from[name], cursors[name]
                cursors[name] = max(kept, first), max(unread, first), max(reach, first)
        early = {name: at for name, at in standing.early.items() if name in names}
        return msgspec.structs.replace(standing, cursors=cursors, early=early)

    def _may_need_more(self, grid: str) -> bool:
        """Of the producers' cells, than its component did."""
        carried, share = self.carried, self.registration.grids[grid]
        if share.partial:
            had = self._old(self._rank).registration if self._rank in carried.files else None
            return not (had and has_same_cells(had.grids, {grid: share}))
        if share.digest != carried.digests.get(grid):
            return True
        return bool((carried.owners_of(grid)[share.cells.index[share.cells.mask]] < 0).any())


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


def _standing(carried: ComponentCarryover, own: OwnCursors | None) -> RankPosition:
    common = carried.standing
    if own:
        return msgspec.structs.replace(
            common,
            cursors=common.cursors | own.cursors,
            finished=common.finished | own.finished,
            offered=common.offered | own.offered,
        )
    if carried.uneven:
        raise ConfigError(
            f'its component\'s ranks stopped at different reads of "{carried.uneven[0]}", which '
            "are kept only for their own cells. Join with the same ranks and cells as before. "
            "They can change once all the ranks are at one read."
        )
    return common


def _progress(kept: RankCarryover | ComponentCarryover) -> tuple[RankPosition, dict[str, int]]:
    return kept.standing, {name: stream.next for name, stream in kept.streams.items()}


def _are_its_cells(rank: int, old: Registration, owners: Mapping[str, Ints]) -> bool:
    """With a sound file that is not this rank's, its cells would be taken for invalid."""
    for grid, owner in owners.items():
        if grid not in old.grids:
            return False
        rows, listed = old.rows(grid, True), np.flatnonzero(owner == rank)
        held = np.concatenate([old.grids[grid].cells.index, rows])
        if not (np.isin(listed, held).all() and np.isin(rows, listed).all()):
            return False
    return True


def _are_alike(new: Cells, old: Cells, any_mask: bool) -> bool:
    """In the cells that both have. A masked cell's corners may be anything."""
    _, *places = np.intersect1d(new.index, old.index, assume_unique=True, return_indices=True)
    new, old = new.take(places[0]), old.take(places[1])
    both = new.mask & old.mask
    is_same = codec.encode(new.take(both)) == codec.encode(old.take(both))
    return is_same and (any_mask or np.array_equal(new.mask, old.mask))


class _FeedCutter:
    """Where an old rank lacks a read, no rank that may still ask for it needs those cells."""

    def __init__(
        self, was: Coupling, now: Coupling, own: Registration, origins: Mapping[int, int] | None
    ) -> None:
        self._was, self._now, self._origins = was, now, origins
        self._rows = cache(partial(own.rows, now.output.grid))
        self._cut_of = cache(self._common_rows)

    def cut(self, wanted: KeptFeed, sources: list[tuple[KeptFeed, Registration]]) -> KeptFeed:
        was, now = self._was, self._now

        def parts(kind: str, time: int, read: int) -> tuple[int, Parts]:
            """The rows of the new block, and the old blocks that have them."""
            origin, found = self._origins[read] if self._origins else read, []
            seams = bool(was.seam_of(origin)), bool(now.seam_of(read))
            for old, cells in sources:
                block = getattr(old, kind).get(time)
                if self._origins:  # A whole window may have become a part of one, or the reverse.
                    blocks = *old.reads.values(), *old.totals.values()
                    block = dict(zip(old.saved_reads(was), blocks, strict=True)).get(origin)
                if block is not None:
                    found.append((buffer(block), self._cut_of(cells, *seams)))
            if self._origins and now.reduced:
                through = min(time, now.window(read)[1])
                found = [(retimed(now, through, total), cut) for total, cut in found]
            return len(self._rows(seams[1])), found

        feed = KeptFeed(wanted.floor, whole_from=wanted.whole_from, partial=wanted.partial)
        for read in wanted.reads:
            rows, found = parts("reads", read, read)
            if now.reduced:
                feed.reads[read] = cut_total(now, now.window(read)[1], rows, found, was).data
            else:
                feed.reads[read] = cut_piece(now.output, rows, found, was.output).data
        for time in wanted.totals:
            rows, found = parts("totals", time, now.round_up(time + now.input.lag))
            feed.totals[time] = cut_total(now, time, rows, found, was).data
        for time in wanted.grafts:
            rows, found = parts("grafts", time, now.round_up(time + now.input.lag))
            if found:
                feed.grafts[time] = cut_total(now, time, rows, found, was, graft=True).data
        for put, copy in wanted.cuts.items():
            feed.cuts[put] = self.cut(copy, [(f.cuts[put], r) for f, r in sources if put in f.cuts])
        return feed

    def _common_rows(self, old: Registration, was_in_seam: bool, in_seam: bool) -> Cut:
        indices = old.rows(self._now.output.grid, was_in_seam), self._rows(in_seam)
        return Cut(*np.intersect1d(*indices, assume_unique=True, return_indices=True)[1:])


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
