"""What an edit must know of the plans of 0.4.0, since it begins every shard without its plans."""

from os.path import basename

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.launch.redecompose.positions import needs_of
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan import codec, planner, tiles
from gridlink.plan.footprint import footprint
from gridlink.plan.registration import Registration
from gridlink.plan.vectors_and_totals import earlier_plan_name


def excused(stored_run: StoredRun, component: str) -> dict[str, str]:
    """For `ComponentRecord.excused`. An edit that is undone finds its input still there."""
    record = stored_run.view.components[component]
    found = dict(record.excused or {})
    for each in stored_run.view.couplings.values():
        totals = each.input.budget or any(field.extensive for field in each.fields.values())
        if each.consumer == component and totals:
            weights = each.input.weights
            if _has_one(stored_run, each) or record.excuses(each.name, weights):
                found[each.name] = basename(weights)
    return found


def lack_producers(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether today's weights need a producer rank that has kept no steps for the input."""
    if not _has_one(stored_run, coupling):
        return False
    needed = set[int]().union(*needs_of(stored_run, coupling).values())
    if not (unneeded := stored_run.members(coupling.producer).keys() - needed):
        return False
    sources, targets = (_ranks(stored_run, name) for name in (coupling.producer, coupling.consumer))
    producers = {"all": footprint(stored_run.view.specs[coupling.producer], sources)}
    try:
        queries = planner.query(coupling, targets, producers)
        cells = {name: planner.answer(coupling, query, sources) for name, query in queries.items()}
        tables = planner.build(tiles.bundled(coupling), targets, cells, excused=[]).tables
    except ConfigError:  # The edit may be its remedy.
        return False
    return any(unneeded & {*ranks} for each in tables.values() for ranks in each.needs.values())


def _has_one(stored_run: StoredRun, coupling: Coupling) -> bool:
    name = earlier_plan_name(coupling)
    return any(name in state.schedules for state in stored_run.states.values())


def _ranks(stored_run: StoredRun, component: str) -> dict[int, Registration]:
    members = sorted(stored_run.members(component).items())
    return {r: codec.decode(stored_run.read(m.registration), Registration) for r, m in members}
