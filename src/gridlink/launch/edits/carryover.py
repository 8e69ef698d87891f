"""Brings one component's old ranks to a common step, and writes what they leave to the new ones.

Ranks that were killed have stopped at different steps. The run goes on from the first step that
any of them lacks, since the component will restart from a checkpoint no later than that. Only a
rank that keeps its cells can also keep its later steps.
"""

import math
import zlib
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridlink.broker.planning import halo_owners
from gridlink.broker.state import cuts
from gridlink.broker.state.rank_state import OutputState, RankState, Retention
from gridlink.broker.state.shard_state import output_name
from gridlink.cluster.rewinding import needed_ranks
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import count_due, due_times
from gridlink.errors import ConfigError
from gridlink.launch.edits.positions import Reading, position_of, slowest
from gridlink.launch.edits.progress import next_puts
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.plan import codec
from gridlink.plan.carryover import as_graft, fold_grafting
from gridlink.plan.footprint import footprint, is_sound
from gridlink.plan.registration import LocalCells, Registration
from gridlink.util.durable import write_whole
from gridlink.wire.carryover import (
    UNCHECKED,
    ComponentCarryover,
    KeptFeed,
    KeptStream,
    OwnCursors,
    RankCarryover,
    RankPosition,
    save,
)
from gridlink.wire.messages import ANY

_EMPTY = memoryview(b"")


def carry_over_component(
    stored_run: StoredRun,
    component: str,
    readings: dict[str, Reading],
    inexact: bool,
    place: Path | None,
) -> ComponentCarryover | None:
    """Write the old ranks' files into `place`, if one is given. Raises `ConfigError`.

    If the component's ranks never all joined with sound cells, nothing was exchanged with them,
    and the carryover that they were to take stands.
    """
    spec, members = stored_run.view.specs[component], stored_run.members(component)
    registrations = _registrations(stored_run, component)
    everyone = len(members) == spec.ranks
    if everyone and _are_sound(stored_run, component, registrations):
        return _write(stored_run, component, readings, registrations, inexact, place)
    if stored_run.view.components[component].registration == "sealed":
        raise ConfigError(
            f"a crash has made the brokers forget some ranks of {component}. First let them join "
            "again as they were."
        )
    standing = stored_run.carryover(component)
    if not everyone:
        for name in spec.outputs:
            start = next_puts(stored_run, component)[name][-1]
            _commit_watermark(stored_run, component, name, [start, *_nexts(members, name)])
    if standing is not None:
        standing.components = standing.components or stored_run.view.spec.components
        if place:
            place.mkdir()
            for file in (stored_run.folder.inheritance_dir / component).iterdir():
                write_whole(place / file.name, file.read_bytes())
    return standing


def _registrations(stored_run: StoredRun, component: str) -> dict[int, Registration]:
    return {
        rank: codec.decode(stored_run.read(member.registration), Registration)
        for rank, member in stored_run.members(component).items()
    }


def _are_sound(stored_run: StoredRun, component: str, ranks: dict[int, Registration]) -> bool:
    """A cell that is only in halos counts against them only if the brokers have refused it."""
    spec, fault = stored_run.view.specs[component], stored_run.view.components[component].fault
    found = footprint(spec, ranks)
    is_refused = fault and fault == halo_owners.find_fault(component, spec, found, ranks)
    return not is_refused and is_sound(spec, [found])


def has_refused_cells(stored_run: StoredRun, component: str) -> bool:
    """If so, nobody can have read its puts, and its ranks can make no more to draw level."""
    view = stored_run.view
    ranks = _registrations(stored_run, component) if view.components[component].fault else {}
    everyone = len(ranks) == view.specs[component].ranks
    return everyone and not _are_sound(stored_run, component, ranks)


def has_halo_owners(stored_run: StoredRun, component: str) -> bool:
    """False if an earlier release may have let it run with a cell that is only in halos."""
    view, spec = stored_run.view, stored_run.view.specs[component]
    if view.components[component].registration != "sealed":
        return view.checks_halos(component)
    found = next(iter(view.footprints[component].values()))
    if not halo_owners.first_question(spec, found):
        return True
    ranks = _registrations(stored_run, component)
    return not (ranks and halo_owners.find_fault(component, spec, found, ranks))


def _write(
    stored_run: StoredRun,
    component: str,
    readings: dict[str, Reading],
    registrations: dict[int, Registration],
    inexact: bool,
    place: Path | None,
) -> ComponentCarryover:
    view, members = stored_run.view, stored_run.members(component)
    inputs = {c.name: readings[c.key] for c in view.couplings.values() if c.consumer == component}
    standing = _standing(list(members.values()), view.components[component].checkpoint)
    standing.history = view.run.history
    standing.uncompared = inexact and _drops_steps(stored_run, component)
    standing.cursors |= {name: each.common for name, each in inputs.items() if each.common}
    wanted = {
        name: KeptStream(
            _commit_watermark(stored_run, component, name, _nexts(members, name)), b"", {}
        )
        for name in view.specs[component].outputs
    }
    for coupling in _fed(stored_run, component):
        common = wanted[coupling.input.output]
        feeds = [m.streams[coupling.input.output].feeds[coupling.key] for m in members.values()]
        copies = _common_cuts(feeds, coupling, view.cuts(), common.next)
        common.feeds[coupling.key] = KeptFeed(readings[coupling.key].floor, cuts=copies)
    files, furthest = {}, dict[str, int]()
    if place:
        place.mkdir()
    for rank, member in members.items():
        streams = {}
        for name, common in wanted.items():
            stream = member.streams[name]
            dropped = count_due(stream.period, common.next, stream.next) * len(UNCHECKED)
            digests = bytes(stream.digests[: -dropped or None])
            lost = _lost_puts(stored_run, component, rank, name)
            common.lost |= dict.fromkeys(lost, b"")
            streams[name] = KeptStream(common.next, digests, {}, lost)
            for key, union in common.feeds.items():
                feed, coupling = stream.feeds[key], view.couplings[key]
                streams[name].feeds[key] = _add(stored_run, coupling, feed, union, common.next)
                if len(registrations[rank].grids[coupling.output.grid].piece_index):
                    whole = min(max(feed.floor, feed.whole_from), coupling.first_from(common.next))
                    union.whole_from = max(union.whole_from, whole)
        ahead = {
            name: _whole(stored_run, stream, wanted[name])
            for name, stream in member.streams.items()
            if stream.next > wanted[name].next and view.specs[component].checkpoint_every
        }
        furthest |= {name: max(each.next, furthest.get(name, 0)) for name, each in ahead.items()}
        if place:
            registration = stored_run.read(member.registration).data
            left = RankCarryover(registration, standing, streams, ahead)
            files[rank] = save(place / str(rank), left)
    grids = registrations[0].grids
    owners = {
        grid: _owners({rank: each.grids[grid] for rank, each in registrations.items()})
        for grid in grids
    }
    digests_of = {grid: share.digest for grid, share in grids.items()}
    own = {
        rank: OwnCursors(member.registration.digest, cursors)
        for rank, member in members.items()
        if (cursors := {name: each.own[rank] for name, each in inputs.items() if rank in each.own})
    }
    uneven = [name for name, each in inputs.items() if each.uneven]
    return ComponentCarryover(
        standing, wanted, digests_of, owners, own, uneven, view.spec.components, files, furthest
    )


def _lost_puts(stored_run: StoredRun, component: str, rank: int, output: str) -> dict[int, bytes]:
    state = next(each for each in stored_run.states.values() if each.member(component, rank))
    lost = state.lost.get(output_name(component, rank, output), {})
    unput = state.members[component][rank].streams[output].next
    return {time: digest for time, digest in lost.items() if time >= unput}


def _whole(stored_run: StoredRun, stream: OutputState, common: KeptStream) -> KeptStream:
    whole, view = KeptStream(stream.next, bytes(stream.digests), {}), stored_run.view
    for key, union in common.feeds.items():
        feed, coupling = stream.feeds[key], view.couplings[key]
        copies = _common_cuts([feed], coupling, view.cuts(), stream.next)
        own = KeptFeed(max(union.floor, feed.floor), cuts=copies)
        whole.feeds[key] = _add(stored_run, coupling, feed, own, stream.next)
        whole.feeds[key].whole_from = feed.whole_from
    return whole


def _drops_steps(stored_run: StoredRun, component: str) -> bool:
    """Whether it may have put steps that are not carried over, and so cannot be compared."""
    members, spec = stored_run.members(component), stored_run.view.specs[component]
    states = (state for state in stored_run.states.values() if component in state.members)
    lost = any(state.needs_rewind(replace(spec, replay="rewind")) for state in states)
    return lost or any(len(set(_nexts(members, output))) > 1 for output in spec.outputs)


def fill_unread_cuts(stored_run: StoredRun, coupling: Coupling) -> None:
    """In the open states: a rank that nobody reads gets an empty copy for each cut that it lacks.

    Nothing holds it back, so it may have let them go. A rewind does without them too.
    """
    members, output = stored_run.members(coupling.producer), coupling.input.output
    feeds = {rank: each.streams[output].feeds[coupling.key] for rank, each in members.items()}
    _copy_for_cuts(list(feeds.values()), coupling, stored_run.view.cuts())
    puts = {put for feed in feeds.values() for put in feed.cuts}
    lacking = {rank for rank, feed in feeds.items() if puts - feed.cuts.keys()}
    if lacking and (schedules := stored_run.schedules(coupling.key)):
        for rank in lacking - needed_ranks(schedules):
            grids = codec.decode(stored_run.read(members[rank].registration), Registration).grids
            has_cells = len(grids[coupling.output.grid].piece_index) > 0
            for put in puts - feeds[rank].cuts.keys():
                if put <= members[rank].streams[output].next:
                    feeds[rank].cuts[put] = Retention(ANY, partial=has_cells)


def _copy_for_cuts(feeds: list[Retention], coupling: Coupling, times: list[int]) -> None:
    """A feed that an earlier release wrote may itself serve."""
    for feed, time in product(feeds, times):
        if copy := cuts.at_cut(feed, coupling, time):
            feed.cuts.setdefault(cuts.first_put(coupling, time), copy)


def _common_cuts(
    feeds: list[Retention], coupling: Coupling, times: list[int], end: int
) -> dict[int, KeptFeed]:
    """Those that all the ranks keep, unless all their copies are empty ones."""
    _copy_for_cuts(feeds, coupling, times)
    found = {}
    for put in sorted(set.intersection(*(set(feed.cuts) for feed in feeds))):
        copies = [feed.cuts[put] for feed in feeds]
        if put <= end and (floors := {copy.floor for copy in copies} - {ANY}):
            found[put] = KeptFeed(max(floors), partial=any(copy.partial for copy in copies))
    return found


def _add(
    stored_run: StoredRun, coupling: Coupling, feed: Retention, union: KeptFeed, end: int
) -> KeptFeed:
    """What one rank leaves of a feed. `union` comes to name all that any rank does."""
    if isinstance(last := coupling.last_put, int):
        end = min(end, cuts.first_put(coupling, last + 1))
    kept = _keep(stored_run, coupling, feed, union.floor, end)
    union.reads |= dict.fromkeys(kept.reads, _EMPTY)
    union.totals |= dict.fromkeys(kept.totals, _EMPTY)
    union.grafts |= dict.fromkeys(kept.grafts, _EMPTY)
    for pair, read in kept.paired_from.items():
        union.paired_from[pair] = max(read, union.paired_from.get(pair, 0))
    if kept.grafts:
        union.totals[end - coupling.output.every] = _EMPTY
    for put, common in union.cuts.items():
        copy = replace(feed.cuts[put], paired_from=feed.paired_from)
        kept.cuts[put] = _add(stored_run, coupling, copy, common, put)
    return kept


def _fed(stored_run: StoredRun, component: str) -> list[Coupling]:
    return [each for each in stored_run.view.couplings.values() if each.producer == component]


def _nexts(members: dict[int, RankState], output: str) -> list[int]:
    return [member.streams[output].next for member in members.values()]


def _commit_watermark(stored_run: StoredRun, component: str, output: str, nexts: list[int]) -> int:
    if any(coupling.input.output == output for coupling in _fed(stored_run, component)):
        refuse_uneven_puts(stored_run, component, output, nexts)
    return min(nexts)


def refuse_uneven_puts(
    stored_run: StoredRun, component: str, output: str, nexts: list[int]
) -> None:
    if min(nexts) < max(nexts) and not stored_run.view.specs[component].checkpoint_every:
        raise ConfigError(
            f'some ranks of {component} stopped before their put of "{output}" at t={min(nexts)}, '
            f"and others before t={max(nexts)}. It takes no checkpoints, so first run it as it "
            "was until all its ranks are at one step."
        )


def _keep(
    stored_run: StoredRun, coupling: Coupling, feed: Retention, floor: int, end: int
) -> KeptFeed:
    """One rank's reads from `floor`, with all its puts before `end` folded in."""
    kept, last_put = KeptFeed(floor, paired_from=feed.paired_from), end - coupling.output.every
    totals = {coupling.window(read)[1]: blob for read, blob in feed.reads.items()}
    if feed.total:
        totals[feed.through] = feed.total
    by_read = {coupling.read_of(through): through for through in totals}
    for read in due_times(coupling.input.every, max(floor, feed.floor), coupling.first_from(end)):
        first, last = coupling.window(read)
        stop, step = min(last, last_put), coupling.output.every
        through = by_read.get(read, first - step)
        block = stored_run.read(totals[through]) if read in by_read else None
        grafts = {t: stored_run.read(b) for t, b in feed.grafts.items() if through < t <= last}
        if through < stop:
            times = due_times(step, through + step, stop + 1)
            pieces = {time: stored_run.read(feed.unfolded[time]) for time in times}
            block = fold_grafting(coupling, block, pieces, grafts, feed.paired_from)
        assert block is not None
        if stop == last:
            kept.reads[read] = block.data
            continue
        kept.grafts = {time: graft.data for time, graft in grafts.items() if time > stop}
        if through > stop:
            kept.grafts[through] = as_graft(coupling, through, block).data
        else:
            kept.totals[stop] = block.data
    return kept


def _standing(members: list[RankState], checkpoint: int) -> RankPosition:
    names = set.intersection(*(set(member.cursors) for member in members))
    cursors = {name: slowest([position_of(member, name) for member in members]) for name in names}
    return RankPosition(
        cursors,
        checkpoint,
        min((member.time for member in members if member.time is not None), default=None),
        any(member.has_closed for member in members),
        any(member.recovered for member in members),
        early={name: min(each.cursors[name].early for each in members) for name in sorted(names)},
        finished={n: min(each.cursors[n].finished for each in members) for n in sorted(names)},
        offered={n: max(each.cursors[n].offered for each in members) for n in sorted(names)},
    )


def _owners(shares: dict[int, LocalCells]) -> bytes:
    owners = np.full(math.prod(shares[0].cells.shape), -1, np.int32)
    for rank, share in shares.items():
        owners[share.cells.index] = rank
    for rank, share in shares.items():
        owners[share.piece_index] = rank
    return zlib.compress(owners.data, 1)
