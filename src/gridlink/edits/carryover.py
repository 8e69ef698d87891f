"""Writes what the old ranks of one component leave to its new ones."""

import math
import zlib
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridlink.broker.state.rank_state import RankState, Retention
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import due_times, next_due
from gridlink.edits.level import Level
from gridlink.edits.plans import last_ranks
from gridlink.edits.progress import next_put
from gridlink.edits.retiming import Retiming
from gridlink.folder.stored_run import StoredRun
from gridlink.plan.carryover import fold_grafting
from gridlink.plan.registration import Registration
from gridlink.wire.carryover import (
    ComponentCarryover,
    KeptFeed,
    KeptStream,
    OwnCursors,
    RankCarryover,
    RankPosition,
    save,
)

_EMPTY = memoryview(b"")


def carry_over_component(
    level: Level,
    retiming: Retiming,
    component: str,
    feeds: Mapping[str, KeptFeed],
    wired: Mapping[str, Coupling],
    place: Path,
) -> ComponentCarryover:
    """Write the old ranks' files into `place`. `wired` are the edited run's couplings."""
    stored_run, view = level.stored_run, level.stored_run.view
    before = view.spec.components
    if component not in before:
        new = replace(level.run.components[component], outputs={}, inputs={}, merges={})
        before = before | {component: new}
    members = stored_run.ranks(component) if component in level.known else {}
    standing, streams = _standing(level, retiming, component, members), {}
    for name, unput in level.puts.get(component, {}).items():
        stays = name in level.run.components[component].outputs
        fed = (k for k in feeds if (wired[k].producer, wired[k].input.output) == (component, name))
        unput = next_put(level, component, name) if stays else unput
        streams[name] = KeptStream(unput, b"", {key: feeds[key] for key in fed})
    place.mkdir()
    files, furthest = {}, dict[str, int]()
    for rank, member in members.items():
        left = RankCarryover(stored_run.read(member.registration).data, standing, {})
        for name, common in streams.items():
            stream, unput = member.streams[name], level.puts[component][name]
            output = level.run.components[component].outputs.get(name)
            same_period = output and output.every == stream.period
            digests = bytes(stream.digests) if same_period else b""
            kept = {
                key: _add(stored_run, view.couplings[key], stream.feeds[key], union, unput)
                for key, union in common.feeds.items()
            }
            left.streams[name] = KeptStream(common.next, digests * (stream.next == unput), kept)
            is_plain = not any(wired[k].input.seams or k in retiming.origins for k in common.feeds)
            stays_apart = same_period and is_plain and not before[component].checkpoint_every
            if stream.next != unput and stays_apart:
                unread = {key: KeptFeed(wired[key].first_from(stream.next)) for key in kept}
                left.ahead[name] = KeptStream(stream.next, digests, unread)
                furthest[name] = max(stream.next, furthest.get(name, 0))
        files[rank] = save(place / str(rank), left)
    for common in streams.values():
        for key in common.feeds.keys() & retiming.origins.keys():
            common.feeds[key] = _retimed(feeds[key], wired[key], retiming.origins[key], common.next)
    cells = last_ranks(stored_run, component) if members else {}
    grids = cells[0].grids if cells else {}
    inputs = (level.inputs[key] for key in feeds if level.inputs[key].consumer == component)
    uneven = [each.name for each in inputs if level.pins_cells(each, feeds[each.key].whole_from)]
    own = {r: OwnCursors(each.registration.digest, {}) for r, each in members.items() if uneven}
    return ComponentCarryover(
        standing,
        streams,
        {grid: share.digest for grid, share in grids.items()},
        {grid: _owners(cells, grid) for grid in grids},
        own | _own_cursors(level, component, standing, members),
        uneven=uneven,
        components=before,
        files=files,
        furthest=furthest,
        goes_on=level.goes_on.get(component, level.time),
        origins=retiming.origins,
    )


def _add(
    stored_run: StoredRun, coupling: Coupling, feed: Retention, union: KeptFeed, end: int
) -> KeptFeed:
    """What one rank leaves of a feed. `union` comes to name all that any rank does."""
    if isinstance(last := coupling.last_put, int):
        end = min(end, next_due(coupling.output.every, last))
    kept = _keep(stored_run, coupling, feed, union.floor, end)
    union.reads |= dict.fromkeys(kept.reads, _EMPTY)
    union.totals |= dict.fromkeys(kept.totals, _EMPTY)
    for pair, read in kept.paired_from.items():
        union.paired_from[pair] = max(read, union.paired_from.get(pair, 0))
    for put in union.cuts.keys() & feed.cuts.keys():
        copy = replace(feed.cuts[put], paired_from=feed.paired_from)
        kept.cuts[put] = _add(stored_run, coupling, copy, union.cuts[put], put)
    return kept


def _keep(
    stored_run: StoredRun, coupling: Coupling, feed: Retention, floor: int, end: int
) -> KeptFeed:
    """One rank's reads from `floor`, with all its puts before `end` folded in."""
    kept, last_put = KeptFeed(floor, paired_from=feed.paired_from), end - coupling.output.every
    for read in due_times(coupling.input.every, max(floor, feed.floor), coupling.first_from(end)):
        first, last = coupling.window(read)
        begun = feed.reads.get(read) or (feed.total if first <= feed.through <= last else None)
        block = stored_run.read(begun) if begun else None
        pieces, grafts = (
            {time: stored_run.read(blob) for time, blob in each.items() if first <= time <= last}
            for each in (feed.unfolded, feed.grafts)
        )
        if pieces:
            block = fold_grafting(coupling, block, pieces, grafts, feed.paired_from)
        if block is not None and last <= last_put:
            kept.reads[read] = block.data
        elif block is not None:
            kept.totals[last_put] = block.data
    return kept


def _retimed(feed: KeptFeed, new: Coupling, origins: Mapping[int, int], unput: int) -> KeptFeed:
    retimed = KeptFeed(new.first)
    for read, origin in origins.items():
        if new.window(read)[1] < unput:
            retimed.reads[read] = _EMPTY
        else:
            retimed.totals[unput - new.output.every] = _EMPTY
        if origin < feed.whole_from:
            retimed.whole_from = read + new.input.every
        apart = (pair for pair, first in feed.paired_from.items() if origin < first)
        retimed.paired_from |= dict.fromkeys(apart, read + new.input.every)
    return retimed


def _standing(
    level: Level, retiming: Retiming, component: str, ranks: Mapping[int, RankState]
) -> RankPosition:
    members = ranks.values()
    view, prefix = level.stored_run.view, f"{component}."
    standing = RankPosition(
        {},
        view.components[component].checkpoint if component in level.known else level.time,
        min((member.time for member in members if member.time is not None), default=None),
        any(member.has_closed for member in members),
        any(member.recovered for member in members),
        history=view.run.history,
    )
    for name, stream in (each for member in members for each in member.streams.items()):
        if stream.withheld_from < min(stream.next, standing.withheld.get(name, stream.next)):
            standing.withheld[name] = stream.withheld_from
    for key in level.positions.keys() - retiming.origins.keys():
        if (name := key.removeprefix(prefix)) != key:
            slowest = ranks.keys() - level.ahead.get(key, set())
            cursors = [ranks[rank].cursors[name] for rank in slowest]
            standing.cursors[name] = level.positions[key]
            standing.early[name] = min(each.early for each in cursors)
            standing.finished[name] = min(each.finished for each in cursors)
            standing.finished_early[name] = min(each.finished_early for each in cursors)
            standing.offered[name] = max(each.offered for each in cursors)
            traced = min(min(each.traced, each.offered) for each in cursors)
            standing.traced[name] = traced, -1
    for key, resume in retiming.resumes.items():
        if key.startswith(prefix):
            standing.early[name := key.removeprefix(prefix)] = resume
            if doubt := retiming.doubts.get(key):
                standing.cursors[name] = doubt.first, doubt.first, doubt.offered
                standing.offered[name] = doubt.offered
    return standing


def _own_cursors(
    level: Level, component: str, standing: RankPosition, members: Mapping[int, RankState]
) -> dict[int, OwnCursors]:
    """None if it gains its first output: a rank that read on from its own place could not put."""
    own: dict[int, OwnCursors] = {}
    begins_to_put = level.run.components[component].outputs and not level.puts.get(component)
    for name in () if begins_to_put else standing.cursors:
        for rank, position in level.idle.get(f"{component}.{name}", {}).items():
            own.setdefault(rank, OwnCursors(members[rank].registration.digest, {}))
            cursor = members[rank].cursors[name]
            own[rank].cursors[name] = position
            own[rank].finished[name], own[rank].offered[name] = cursor.finished, cursor.offered
    return own


def _owners(ranks: Mapping[int, Registration], grid: str) -> bytes:
    owners = np.full(math.prod(ranks[0].grids[grid].cells.shape), -1, np.int32)
    for rank, each in ranks.items():
        owners[each.grids[grid].cells.index] = rank
    for rank, each in ranks.items():
        owners[each.rows(grid, True)] = rank
    return zlib.compress(owners.data, 1)
