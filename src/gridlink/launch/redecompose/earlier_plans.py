"""What an edit must know of the stored plans, since it begins every shard without them.

Producers keep steps only for the plans in use. A plan of 0.4.0, or one from before a field gained
`vectors` or `extensive`, may need fewer of their ranks than the one that takes its place.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from os.path import basename

from gridlink.broker.planning.plan_job import was_planned_earlier
from gridlink.broker.planning.registry import Ranks
from gridlink.broker.state.rank_state import RankState
from gridlink.broker.state.shard_state import ShardState
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits import with_settings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.redecompose.positions import needs_of
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan import codec, planner, tiles
from gridlink.plan.cell_query import CellIndex
from gridlink.plan.footprint import footprint
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.vectors_and_totals import last_plan, plan_name
from gridlink.wire.folder import RunFolder


def excused(stored_run: StoredRun, run: RunSpec, component: str) -> dict[str, str]:
    """For `ComponentRecord.excused`. An edit that is undone finds its input still there."""
    record = stored_run.view.components[component]
    found = dict(record.excused or {})
    for each in couplings(with_settings(stored_run.view.spec, run).components).values():
        totals = each.input.budget or any(field.extensive for field in each.fields.values())
        if each.consumer == component and totals:
            weights = each.input.weights
            if has_one(stored_run, each) or record.excuses(each.name, weights):
                found[each.name] = basename(weights)
    return found


def lack_producers(stored_run: StoredRun, old: Coupling, gained: Coupling, new: Coupling) -> bool:
    """Whether the next plan may give a consumer rank a producer rank that kept no steps for it.

    Saved steps keep the fields of `gained`, which is `old` with the next job's settings. But the
    edit that makes it `new` may call an expression extensive, or be what lets it be planned. If
    neither can be planned, nothing is ruled out.
    """
    both = gained.fields.keys() & new.fields.keys()
    alike = all(bool(gained.fields[n].extensive) == bool(new.fields[n].extensive) for n in both)
    today = [gained, new] if alike else [new]
    name, output = plan_name(today[0]), old.input.output
    stale = [
        state for state in stored_run.states.values() if _is_stale(stored_run, state, old, name)
    ]
    if not stale:
        return False
    producers = stored_run.members(old.producer)
    if len(producers) < stored_run.view.specs[old.producer].ranks:
        return True
    feeds = [member.streams[output].feeds[old.key] for member in producers.values()]
    if max(max(feed.floor, feed.whole_from) for feed in feeds) == min(f.floor for f in feeds):
        return False
    kept, sources = needs_of(stored_run, old), registrations(stored_run, producers)
    for coupling in today:
        with suppress(ConfigError):
            targets = (registrations(stored_run, state.members[old.consumer]) for state in stale)
            needs = planned_needs(stored_run, coupling, sources, targets)
            return any(not kept[rank].issuperset(ranks) for rank, ranks in needs)
    return True


def gains_lack_producers(stored: RunSpec, run: RunSpec, folder: RunFolder) -> bool:
    """Whether a gained `vectors` or `extensive` must be checked as an edit is."""
    were, now = couplings(stored.components), couplings(with_settings(stored, run).components)
    replanned = [
        key
        for key, old in were.items()
        if plan_name(old) != plan_name(now[key]) and stored.components[old.producer].ranks > 1
    ]
    if not replanned:
        return False
    stored_run = StoredRun(folder)
    stored_run.open_states(after_a_crash=True)
    return any(lack_producers(stored_run, were[key], now[key], now[key]) for key in replanned)


def _is_stale(stored_run: StoredRun, state: ShardState, old: Coupling, name: str) -> bool:
    """Whether the shard has a plan of its own that may not be the one that it would now make."""
    if old.consumer not in state.members or not (blob := last_plan(state.schedules, old)):
        return False
    if name != plan_name(old) or name not in state.schedules:
        return True
    return bool(codec.decode(stored_run.read(blob), ShardSchedule).fault)


def planned_needs(
    stored_run: StoredRun, coupling: Coupling, sources: Ranks, shards: Iterable[Ranks]
) -> Iterator[tuple[int, list[int]]]:
    """Consumer ranks, with producer ranks that they need."""
    producers = {"all": footprint(stored_run.view.specs[coupling.producer], sources)}
    index = CellIndex(coupling.output.grid, sources)
    for targets in shards:
        queries = planner.query(coupling, targets, producers)
        cells = {name: index.answer(query) for name, query in queries.items()}
        schedule = planner.build(tiles.bundled(coupling), targets, cells, excused=[])
        for table in schedule.tables.values():
            yield from table.needs.items()


def has_one(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether 0.4.0 had planned it."""
    return any(
        was_planned_earlier(state.schedules, coupling) for state in stored_run.states.values()
    )


def registrations(stored_run: StoredRun, ranks: dict[int, RankState]) -> Ranks:
    members = sorted(ranks.items())
    return {r: codec.decode(stored_run.read(m.registration), Registration) for r, m in members}
