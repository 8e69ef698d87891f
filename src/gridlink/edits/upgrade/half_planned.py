"""An input that an earlier release had planned for only some of its consumer's shards, or none.

The others can have only today's weights. So if ranks have made a read with other weights, or must
keep those, only that release can finish what it began.
"""

from collections.abc import Iterator
from contextlib import suppress

from gridlink.broker.planning.weights_report import first_wanted, keeps_its_weights
from gridlink.broker.state.cursor import Cursor
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import RunSpec
from gridlink.edits.plans import goes_by_one, last_ranks
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.folder.stored_run import StoredRun
from gridlink.plan import planner
from gridlink.plan.cell_query import CellIndex
from gridlink.plan.registration import as_owned
from gridlink.plan.repeats import closes_seam
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.succession import change, moves_edges, needs_in
from gridlink.plan.tiling import tiles
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import ANY
from gridlink.wire.records import NEVER


def refuse_half_planned(run: RunSpec, folder: RunFolder, cut: int | None = None) -> None:
    """For the first start, or a rewind to `cut`, while that release can still open the folder."""
    if locks.running(folder):
        return
    stored_run, mixed = StoredRun(folder), ""
    with suppress(ConfigError, OSError):  # What is wrong with a disk, its broker says.
        mixed = next(_mixed(stored_run, run, cut), "")
    if mixed:
        raise ConfigError(
            f"The last job in {folder.path} had planned {mixed} "
            "weights that this release may correct, so a read would have both. Nothing has "
            "changed. Run one more job with the earlier release, in which every rank gets that "
            "input, and end it with `gridlink down`. Or begin again, with `gridlink rewind --to 0`."
        )


def _mixed(stored_run: StoredRun, run: RunSpec, cut: int | None) -> Iterator[str]:
    view, planners = stored_run.view, stored_run.planners()
    cuts = [] if cut is None else [cut]
    if all(each.generation < view.run.fence for each in view.placements.values()):
        cuts += view.run.rewinds[-1:] if view.run.fenced_by == "rewind" else ()
    for key in sorted(view.couplings.keys() & couplings(run.components).keys()):
        shards = view.components[view.couplings[key].consumer].shards.keys()
        if key in planners and not (view.sealed(view.couplings[key]) and shards - planners[key]):
            continue
        if not stored_run.states:
            stored_run.open_states(after_a_crash=True)
            if cut is not None:
                stored_run.rewind(cut)
        coupling = view.couplings[key]
        unmade = min(map(coupling.first_after, cuts), default=ANY)
        unplanned = shards - planners.get(key, set())
        if any(_lost_its_plan(stored_run, coupling, shard, unmade) for shard in unplanned):
            yield f"{key} for only some ranks, or lost its plan in a power cut, and read it with"
        with suppress(ConfigError):  # The brokers say what cannot be planned.
            if key not in planners:
                if _repeats_a_read(stored_run, coupling) and _may_differ(stored_run, coupling):
                    yield f"{key} for no rank, and some have made reads with"
            elif _would_mix(stored_run, coupling, unmade):
                yield f"{key} for only some ranks, with"


def _lost_its_plan(stored_run: StoredRun, coupling: Coupling, shard: str, unmade: int) -> bool:
    """Whether a power cut may have taken it, with reads that must keep their weights."""
    view, state, consumer = stored_run.view, stored_run.states.get(shard), coupling.consumer
    begins = view.components[consumer].checkpoint if coupling.checkpoint_every else 0
    is_at_stake = keeps_its_weights(view.specs[consumer]) and coupling.first_after(begins) < unmade
    if not (is_at_stake and view.sealed(coupling)) or view.placements[shard].lost:
        return False
    if state is None or (view.placements[shard].closed_at == NEVER and not state.syncs_reads):
        return True
    cursors = (each.cursors[coupling.name] for each in state.members.get(consumer, {}).values())
    return state.recovered_in == len(state.rewinds) and all(each.reach == ANY for each in cursors)


def _repeats_a_read(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether a rank has yet to make one that another has made, or must replay one exactly."""
    view, consumer = stored_run.view, coupling.consumer
    checkpoint = view.components[consumer].checkpoint
    if not keeps_its_weights(view.specs[consumer]):
        return False
    cursors = [
        c for rank in stored_run.ranks(consumer).values() if (c := rank.cursors.get(coupling.name))
    ]
    made = max((max(each.reached, each.unread) for each in cursors), default=0)
    carried = stored_run.carryover(consumer)
    if not coupling.checkpoint_every and carried and carried.standing.has_closed:
        return any(each.unread < made for each in cursors)  # It has no note of finished reads.
    return any(first_wanted(coupling, checkpoint, each) < made for each in cursors)


def _may_differ(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Of earlier weights, only those that 0.5.0 computed from the cells can be made again."""
    record, manifest = stored_run.view.components[coupling.consumer], stored_run.folder.manifest()
    if coupling.input.weights or manifest.unnoted or record.was_edited_earlier(coupling.name):
        return True
    ends = (coupling.producer, coupling.output.grid), (coupling.consumer, coupling.input.grid)
    sources, targets = (
        [rank.grids[grid] for rank in last_ranks(stored_run, name).values() if grid in rank.grids]
        for name, grid in ends
    )
    return not (sources and targets) or moves_edges(coupling, as_owned(sources), as_owned(targets))


def _would_mix(stored_run: StoredRun, coupling: Coupling, unmade: int) -> bool:
    """Of ranks that a power cut has made the brokers forget, it assumes the worst."""
    view, states = stored_run.view, stored_run.states
    shards, ranks = view.components[coupling.consumer].shards, stored_run.members(coupling.consumer)
    olds = {s: stored_run.schedule(blob) for s, blob in stored_run.plans(coupling).items()}
    news = {
        shard: _plan_like(stored_run, coupling, shard, olds.get(shard))
        for shard in shards.keys() & states.keys()
        if len(states[shard].members.get(coupling.consumer, ())) == shards[shard]
        if len(stored_run.members(coupling.producer)) == view.specs[coupling.producer].ranks
    }

    def cursors(plan: ShardSchedule) -> list[Cursor]:
        return [ranks[rank].cursors[coupling.name] for rank in needs_in(plan.tables.values())]

    def made(shard: str) -> int:
        unrecorded = coupling.input.every * (view.placements[shard].closed_at == NEVER)
        reads = (max(each.reached, each.unread + unrecorded) for each in cursors(olds[shard]))
        return min(max(reads, default=0), unmade)

    behind = [each.unread for shard in news.keys() - olds.keys() for each in cursors(news[shard])]
    behind += [coupling.first for _ in shards.keys() - news.keys() - olds.keys()]
    changed = [s for s, old in olds.items() if s not in news or change(old, news[s])]
    if not (behind and changed):
        return False
    if max(map(made, changed)) > min(behind) and not coupling.checkpoint_every:
        return True
    return bool(news) and _lacks_producers(
        stored_run, coupling, [news[s] for s in olds if s in news]
    )


def _plan_like(
    stored_run: StoredRun, coupling: Coupling, shard: str, old: ShardSchedule | None
) -> ShardSchedule:
    """As the shard's broker would, so that it can be compared with the `old` one."""
    states, cells = stored_run.states, {}
    ranks = stored_run.registrations(states[shard].members[coupling.consumer])
    needs_fellows = closes_seam(coupling) or coupling.input.strays != "drop"
    fellows = last_ranks(stored_run, coupling.consumer) if needs_fellows else {}
    targets = surroundings.among(coupling, ranks, fellows or ranks)
    producers = stored_run.view.producers_for(coupling, shard)
    for name, query in planner.query(coupling, targets, producers).items():
        sources = stored_run.registrations(states[name].members[coupling.producer])
        cells[name] = CellIndex(coupling.output.grid, sources).answer(query)
    coupling = coupling if old and old.direct else tiles.bundled(coupling)
    sizes = stored_run.view.diameters(coupling)
    return planner.build(coupling, targets, cells, excused=[], fellows=fellows, diameters=sizes)


def _lacks_producers(stored_run: StoredRun, coupling: Coupling, news: list[ShardSchedule]) -> bool:
    """Whether these plans of today's may need cells that were not kept for the earlier ones."""
    feeds = stored_run.feeds(coupling).values()
    if not goes_by_one(stored_run, coupling):
        return False
    if max(max(feed.floor, feed.whole_from) for feed in feeds) == min(f.floor for f in feeds):
        return False
    olds = map(stored_run.schedule, stored_run.plans(coupling).values())
    kept, needed = (needs_in([t for p in each for t in p.tables.values()]) for each in (olds, news))
    return any(not kept.get(rank, set()).issuperset(ranks) for rank, ranks in needed.items())
