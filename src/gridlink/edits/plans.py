"""What an edit must know of the stored plans and of the next, which each shard begins without."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from os.path import basename

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.broker.planning.registry import Ranks
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits.earlier_fields import LATER
from gridlink.config.edits.effects import OF_ALL_FIELDS, with_settings
from gridlink.config.edits.late_declarations import with_gains
from gridlink.config.spec import InputSpec, Method, RunSpec
from gridlink.errors import ConfigError
from gridlink.folder.stored_run import StoredRun
from gridlink.plan import codec, planner
from gridlink.plan.cell_query import CellIndex
from gridlink.plan.field_groups import field_groups
from gridlink.plan.footprint import footprint
from gridlink.plan.onto_points import needing_area, refuse_on_points
from gridlink.plan.registration import SEAM, Registration
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.succession import needs_in
from gridlink.plan.tiling import tiles
from gridlink.plan.vectors_and_totals import lone_components, plan_name, undeclared
from gridlink.plan.weighting import GridRefused
from gridlink.upgrade.weights import excuses_grids, would_lose_totals
from gridlink.wire.messages import ANY

Needs = dict[int, set[int]]
"""For each consumer rank that has sources, the producer ranks that it needs."""


def needs_of(stored_run: StoredRun, coupling: Coupling) -> Needs:
    """If no plan is stored, and none can be made, any rank may need any other."""
    shards = stored_run.view.components[coupling.consumer].shards
    if shards and shards.keys() <= stored_run.plans(coupling).keys():
        return _stored_needs(stored_run, coupling)
    sources, targets = (last_ranks(stored_run, n) for n in (coupling.producer, coupling.consumer))
    if _have_grid(sources, coupling.output.grid) and _have_grid(targets, coupling.input.grid):
        with suppress(ConfigError, OSError):
            return dict(planned_needs(stored_run, coupling, sources, [targets]))
    return {rank: {*sources} for rank in targets or [0]}


def _stored_needs(stored_run: StoredRun, coupling: Coupling) -> Needs:
    seams, blobs = plan_name(coupling) + SEAM, [*stored_run.plans(coupling).values()]
    for state in stored_run.states.values():
        blobs += (blob for name, blob in state.schedules.items() if name.startswith(seams))
    return needs_in([t for blob in blobs for t in stored_run.schedule(blob).tables.values()])


def excused(stored_run: StoredRun, run: RunSpec, component: str) -> dict[str, str]:
    """For `ComponentRecord.excused`. An edit that is undone finds its input still there."""
    record = stored_run.view.components[component]
    found = dict(record.excused or {})
    for each in couplings(
        with_gains(with_settings(stored_run.view.spec, run), run).components
    ).values():
        totals = each.input.budget or any(field.extensive for field in each.fields.values())
        is_own = each.consumer == component
        if is_own and totals and excuses_grids(record, each, stored_run.revisions(each)):
            found[each.name] = basename(each.input.weights)
    return found


def refuse_unplannable(stored_run: StoredRun, old: Coupling, new: Coupling) -> None:
    """One plan serves the fields of all versions, and a gain is for good. So a field that the
    planner refuses would keep the others from being read, even after the edit was undone."""
    if needing_area(new) and not needing_area(old):
        shares = (
            each.grids.get(new.input.grid) for each in last_ranks(stored_run, new.consumer).values()
        )
        if any(share and share.cells.are_points for share in shares):
            refuse_on_points(new)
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
    needs, members = _stored_needs(stored_run, coupling), stored_run.members(coupling.consumer)
    planners = (stored_run.states[shard] for shard in stored_run.plans(coupling))
    idle = {rank for each in planners for rank in each.members[coupling.consumer]} - needs.keys()
    cursors = {r: each.cursors[coupling.name] for r, each in members.items() if r not in idle}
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
    fellows = {rank: each for ranks in shards for rank, each in ranks.items()}
    shares = (each.grids[coupling.input.grid] for each in fellows.values())
    largest = max((share.cells.diameter() for share in shares), default=0)
    sizes = producers["all"].diameter(coupling.output.grid), largest
    excused = [] if excused is None else excused
    for ranks in shards:
        targets = surroundings.among(coupling, ranks, fellows)
        queries = planner.query(coupling, targets, producers)
        cells = {name: index.answer(query) for name, query in queries.items()}
        yield planner.build(
            tiles.bundled(coupling),
            targets,
            cells,
            excused=excused,
            fellows=fellows,
            diameters=sizes,
        )


def planned_needs(
    stored_run: StoredRun, coupling: Coupling, sources: Ranks, shards: Iterable[Ranks]
) -> Iterator[tuple[int, set[int]]]:
    """Consumer ranks, with the producer ranks that they need."""
    for schedule in planned(stored_run, coupling, sources, shards):
        yield from needs_in(schedule.tables.values()).items()


def goes_by_one(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether a plan of an earlier release may yet serve a read."""
    return bool(stored_run.earlier_plans(coupling))


def refuse_lost_totals(stored_run: StoredRun, old: Coupling, new: Coupling) -> None:
    """No edit carries a plan over, so one that the upgrade has kept for good would go."""
    if goes_by_one(stored_run, old) and would_lose_totals(new, min(stored_run.revisions(old))):
        raise ConfigError(
            f"{new.key} still has an earlier release's weights. After any edit, its map would lose "
            'what falls on masked targets. Give it strays = "nearest" in place of the map.'
        )


def last_ranks(stored_run: StoredRun, component: str) -> Ranks:
    """The last that all joined."""
    return stored_run.registrations(stored_run.ranks(component))


def carried_ranks(stored_run: StoredRun, component: str) -> Ranks:
    files = stored_run.old_ranks(component).items()
    return {rank: codec.decode(old.registration, Registration) for rank, old in files}
