"""A carryover of 0.4.0 has only the cells that its weights needed, and no plan to go on with."""

from contextlib import suppress

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits import is_same_input, with_settings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, DataLost
from gridlink.launch import locks
from gridlink.launch.redecompose.earlier_plans import planned_needs, registrations
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan import codec
from gridlink.plan.registration import Registration
from gridlink.wire.carryover import RankCarryover, load
from gridlink.wire.folder import RunFolder


def refuse_lacking_cells(run: RunSpec, folder: RunFolder) -> None:
    """Raises `ConfigError` unless today's weights find all their cells in such carryovers."""
    if locks.running(folder):
        return
    stored_run, now = StoredRun(folder), couplings(run.components)
    gained = couplings(with_settings(stored_run.view.spec, run).components)
    for key, coupling in gained.items():
        if key in now and _may_lack_cells(stored_run, coupling, now[key]):
            raise ConfigError(
                f"Gridlink 0.4.0 edited the run in {folder.path}, and kept the saved steps of "
                f"{key} only for its own weights, which are wrong in some cells. Run one more job "
                "with 0.4.0, in which every rank gets that input, or give the input a new name."
            )


def _may_lack_cells(stored_run: StoredRun, coupling: Coupling, edited: Coupling) -> bool:
    try:
        lacking = _last_lacking(stored_run, coupling)
    except DataLost:  # No rank can take a damaged carryover, and each says so.
        return False
    if not lacking:
        return False
    producers = _old_ranks(stored_run, coupling.producer)
    if not (consumers := _old_ranks(stored_run, coupling.consumer)):
        stored_run.open_states(after_a_crash=True)
        consumers = registrations(stored_run, stored_run.members(coupling.consumer))
    for each in (coupling, edited) if consumers else ():
        with suppress(ConfigError):
            return any(
                lacking[producer] >= _first_wanted(stored_run, coupling, rank)
                for rank, needs in planned_needs(stored_run, each, producers, [consumers])
                for producer in lacking.keys() & needs
            )
    return True


def _last_lacking(stored_run: StoredRun, coupling: Coupling) -> dict[int, int]:
    """For each old producer rank that lacks reads which others have, the last of them."""
    carried, output = stored_run.carryover(coupling.producer), coupling.input.output
    if not carried or carried.files or output not in carried.streams:
        return {}
    was = couplings(carried.components).get(coupling.key) if carried.components else coupling
    union = carried.streams[output].feeds.get(coupling.key)
    if not (union and is_same_input(was, coupling)):
        return {}
    found = {}
    for rank, old in _files(stored_run, coupling.producer).items():
        feed = old.streams[output].feeds[coupling.key]
        reads = union.reads.keys() - feed.reads.keys()
        if not (feed.totals or feed.grafts):
            reads |= {coupling.first_from(put) for put in union.totals}
        if reads:
            found[rank] = max(reads)
    return found


def _first_wanted(stored_run: StoredRun, coupling: Coupling, rank: int) -> int:
    if coupling.checkpoint_every:
        return coupling.first_after(stored_run.view.components[coupling.consumer].checkpoint)
    if not (carried := stored_run.carryover(coupling.consumer)):
        return coupling.first
    own = carried.own[rank].cursors if carried.uneven and rank in carried.own else {}
    position = (carried.standing.cursors | own).get(coupling.name)
    kept, unread, _ = position or (coupling.first,) * 3
    return unread if carried.standing.has_closed else kept


def _old_ranks(stored_run: StoredRun, component: str) -> dict[int, Registration]:
    files = _files(stored_run, component).items()
    return {rank: codec.decode(old.registration, Registration) for rank, old in files}


def _files(stored_run: StoredRun, component: str) -> dict[int, RankCarryover]:
    place = stored_run.folder.inheritance_dir / component
    ranks = sorted(int(file.name) for file in place.glob("*") if file.name.isdigit())
    return {rank: load(place / str(rank), RankCarryover) for rank in ranks}
