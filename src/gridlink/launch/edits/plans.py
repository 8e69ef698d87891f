"""What an edit must know of the stored plans, since it begins every shard without them.

Producers keep steps only for the plans in use. An earlier release's, or one from before a gain of
`vectors` or `extensive`, may need fewer of their ranks than the one that takes its place.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from os.path import basename

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.broker.planning.registry import Ranks
from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.earlier_fields import LATER
from gridlink.config.edits import OF_ALL_FIELDS, with_settings
from gridlink.config.spec import InputSpec, Method, RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.edits.positions import needs_of
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.plan import codec, planner, tiles
from gridlink.plan.cell_query import CellIndex
from gridlink.plan.field_groups import field_groups
from gridlink.plan.footprint import footprint
from gridlink.plan.registration import Registration
from gridlink.plan.repeats import closes_seam
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.succession import change, needs_in, reads_other_cells
from gridlink.plan.vectors_and_totals import lone_components, plan_name, undeclared
from gridlink.plan.weighting import GridRefused
from gridlink.upgrade.weights import excuses_grids
from gridlink.wire.messages import ANY


def excused(stored_run: StoredRun, run: RunSpec, component: str) -> dict[str, str]:
    """For `ComponentRecord.excused`. An edit that is undone finds its input still there."""
    record = stored_run.view.components[component]
    found = dict(record.excused or {})
    for each in couplings(with_settings(stored_run.view.spec, run).components).values():
        totals = each.input.budget or any(field.extensive for field in each.fields.values())
        is_own = each.consumer == component
        if is_own and totals and excuses_grids(record, each, stored_run.revisions(each)):
            found[each.name] = basename(each.input.weights)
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
    if plan_name(today[0]) == plan_name(old) and not goes_by_one(stored_run, old):
        return False
    if _may_read_filled_in_cells(stored_run, old, today):
        return True
    stale, output = [stored_run.states[shard] for shard in stored_run.plans(old)], old.input.output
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


def _may_read_filled_in_cells(stored_run: StoredRun, old: Coupling, today: list[Coupling]) -> bool:
    """An earlier edit has given some reads invalid cells, in place of those that nobody needed."""
    streams = (m.streams.get(old.input.output) for m in stored_run.ranks_of(old.producer))
    feeds = (stream.feeds.get(old.key) for stream in streams if stream)
    if not any(feed and feed.floor < feed.whole_from for feed in feeds):
        return False
    sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
    for coupling in today if sources and targets else ():
        with suppress(ConfigError):
            were, are = (planned(stored_run, each, sources, [targets]) for each in (old, coupling))
            return reads_other_cells(were, are)
    return True


def refuse_unplannable(stored_run: StoredRun, old: Coupling, new: Coupling) -> None:
    """One plan serves the fields of all versions, and a gain is for good. So a field that the
    planner refuses would keep the others from being read, even after the edit was undone."""
    why = may_be_refused(old, new) and _refusal(stored_run, new)
    if why and not _refusal(stored_run, old):
        raise ConfigError(
            f"{why} Nothing has changed. Saved steps keep a field that leaves an input: take it "
            f"out first, and make the rest of the edit {LATER}"
        )


def unplannable_fields(stored_run: StoredRun, old: Coupling, new: Coupling) -> set[str]:
    """Those that leave the input, and that neither its old settings nor its new ones can serve."""
    staying = {field.source for field in new.input.fields.values()}
    leaving = (
        name
        for name, field in old.input.fields.items()
        if field.source not in staying and name.partition(".")[0] not in new.input.fields
    )
    found = {name for name in leaving if _is_refused(stored_run, old, new, name)}
    return found if found and not _refusal(stored_run, new) else set()


def corrected_methods(stored_run: StoredRun, old: Coupling, new: Coupling) -> dict[str, Method]:
    """For each field whose method has made no frame, and can make none, the one that it now has."""
    by_source, found = {field.source: field for field in new.input.fields.values()}, {}
    for name, field in old.input.fields.items():
        now = new.input.fields.get(name.partition(".")[0]) or by_source.get(field.source, field)
        if now.method != field.method and _is_refused(stored_run, old, new, name):
            found[name] = now.method
    return {} if not found or _is_half_read(stored_run, old) or _refusal(stored_run, new) else found


def _is_half_read(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether a rank whose shard could plan the input may have read past one that was refused."""
    needs, members = needs_of(stored_run, coupling), stored_run.members(coupling.consumer)
    cursors = {r: each.cursors[coupling.name] for r, each in members.items() if needs.get(r, True)}
    forgotten = (cursor.reach == ANY for rank, cursor in cursors.items() if rank in needs)
    return len({cursor.unread for cursor in cursors.values()}) > 1 or any(forgotten)


def _is_refused(stored_run: StoredRun, old: Coupling, new: Coupling, name: str) -> bool:
    """Whether that one of its old fields is, both under its old settings and under its new ones."""

    def alone(settings: InputSpec) -> InputSpec:
        return replace(
            old.input,
            fields={name: replace(old.input.fields[name], scalar=True)},
            vectors=(),
            gained_vectors=UNSET,
            budget=bool(settings.budget),
            **{key: getattr(settings, key) for key in OF_ALL_FIELDS},
        )

    return all(_refusal(stored_run, replace(old, input=alone(each.input))) for each in (new, old))


def _refusal(stored_run: StoredRun, coupling: Coupling) -> str:
    """The planner's, for the cells that last joined, if they are known and sound."""
    ends = coupling.producer, coupling.consumer
    if any(stored_run.view.components[name].registration == "suspect" for name in ends):
        return ""
    sources, targets = (last_ranks(stored_run, name) for name in ends)
    record, read = stored_run.view.components[coupling.consumer], coupling.input
    grids_pass = excuses_grids(record, coupling, stored_run.revisions(coupling))
    refusals: list[ConfigError] = []
    try:
        if _have_grid(sources, coupling.output.grid) and _have_grid(targets, read.grid):
            if not all(each.grids[read.grid].has_whole_grid for each in targets.values()):
                coupling = replace(coupling, input=replace(read, strays="drop"))
            next(planned(stored_run, coupling, sources, [targets], refusals))
    except ConfigError as error:
        return str(error)
    standing = (each for each in refusals if not (grids_pass and isinstance(each, GridRefused)))
    return next((f"input {coupling.key}: {each}" for each in standing), "")


def _have_grid(ranks: Ranks, grid: str) -> bool:
    """They have not, if they have yet to join with an input or output that an edit has added."""
    return bool(ranks) and all(grid in each.grids for each in ranks.values())


def may_be_refused(old: Coupling, new: Coupling) -> bool:
    """Whether its fields ask anything of the grids, or of the map, that they did not."""

    def demands(coupling: Coupling) -> set[object]:
        names = coupling.input.fields
        kinds = ((each.method, each.extensive) for each in field_groups(coupling))
        return {*kinds, *lone_components(coupling, names), *undeclared(coupling, names)}

    return not demands(new) <= demands(old)


def planned(
    stored_run: StoredRun,
    coupling: Coupling,
    sources: Ranks,
    shards: Iterable[Ranks],
    excused: list[ConfigError] | None = None,
) -> Iterator[ShardSchedule]:
    """What an earlier release did not refuse is only added to `excused`."""
    producers = {"all": footprint(stored_run.view.specs[coupling.producer], sources)}
    index, shards = CellIndex(coupling.output.grid, sources), list(shards)
    fellows = [rank for ranks in shards for rank in ranks.values()]
    excused = [] if excused is None else excused
    for targets in shards:
        queries = planner.query(coupling, targets, producers)
        cells = {name: index.answer(query) for name, query in queries.items()}
        yield planner.build(
            tiles.bundled(coupling), targets, cells, excused=excused, fellows=fellows
        )


def planned_needs(
    stored_run: StoredRun, coupling: Coupling, sources: Ranks, shards: Iterable[Ranks]
) -> Iterator[tuple[int, set[int]]]:
    """Consumer ranks, with the producer ranks that they need."""
    for schedule in planned(stored_run, coupling, sources, shards):
        yield from needs_in(schedule.tables.values()).items()


def plan_like(
    stored_run: StoredRun, coupling: Coupling, shard: str, old: ShardSchedule | None
) -> ShardSchedule:
    """As the shard's broker would, so that it can be compared with the `old` one."""
    states, cells = stored_run.states, {}
    targets = registrations(stored_run, states[shard].members[coupling.consumer])
    producers = stored_run.view.producers_for(coupling, shard)
    for name, query in planner.query(coupling, targets, producers).items():
        sources = registrations(stored_run, states[name].members[coupling.producer])
        cells[name] = CellIndex(coupling.output.grid, sources).answer(query)
    coupling = coupling if old and old.direct else tiles.bundled(coupling)
    fellows = last_ranks(stored_run, coupling.consumer) if closes_seam(coupling) else {}
    return planner.build(coupling, targets, cells, excused=[], fellows=fellows.values())


def changes_weights(stored_run: StoredRun, coupling: Coupling, map_file: str) -> bool:
    """Whether the input goes by weights that may not be today's. Its map may have moved."""
    if not goes_by_one(stored_run, coupling) or not all_have_joined(stored_run, coupling):
        return False
    for shard, blob in stored_run.plans(coupling).items():
        if today := stored_run.states[shard].schedules.get(plan_name(coupling)):
            if stored_run.schedule(today).change:
                return True
            continue
        old = stored_run.schedule(blob)
        moved = replace(coupling, input=replace(coupling.input, weights=map_file))
        try:
            if change(old, plan_like(stored_run, moved, shard, old)):
                return True
        except ConfigError:
            return True
    return False


def all_have_joined(stored_run: StoredRun, coupling: Coupling) -> bool:
    specs, ends = stored_run.view.specs, (coupling.producer, coupling.consumer)
    whole = all(len(stored_run.members(name)) == specs[name].ranks for name in ends)
    return whole and stored_run.view.sealed(coupling)


def goes_by_one(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether a plan of an earlier release may yet serve a read."""
    return bool(stored_run.earlier_plans(coupling))


def last_ranks(stored_run: StoredRun, component: str) -> Ranks:
    """The last that all joined."""
    members = stored_run.members(component)
    if len(members) == stored_run.view.specs[component].ranks:
        return registrations(stored_run, members)
    return carried_ranks(stored_run, component)


def carried_ranks(stored_run: StoredRun, component: str) -> Ranks:
    files = stored_run.old_ranks(component).items()
    return {rank: codec.decode(old.registration, Registration) for rank, old in files}


def registrations(stored_run: StoredRun, ranks: dict[int, RankState]) -> Ranks:
    members = sorted(ranks.items())
    return {r: codec.decode(stored_run.read(m.registration), Registration) for r, m in members}
