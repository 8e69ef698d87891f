"""`join` and `attach`: from a process and its cells to a link."""

import os
import socket
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from math import ceil
from pathlib import Path
from typing import Any, Literal, TypeVar

from msgspec.structs import replace
from numpy.typing import ArrayLike

from gridlink.client.calls.exit_note import require_room
from gridlink.client.checkpoint import take_no_more
from gridlink.client.direct import Sender, callee
from gridlink.client.frame import Frame
from gridlink.client.getting.between import AnyInput, BetweenInput
from gridlink.client.getting.input import Input
from gridlink.client.getting.merged_input import MergedInput, PartInput
from gridlink.client.getting.read_cursor import ReadCursor
from gridlink.client.getting.stacked_input import StackedInput
from gridlink.client.joining.carryover import inherit
from gridlink.client.joining.mask_gate import open_own_gate
from gridlink.client.joining.mpi_world import check_world
from gridlink.client.joining.stand_in_regions import RegionCheck
from gridlink.client.link import Link
from gridlink.client.net.discovery import (
    RECORD,
    REPLAY,
    RunLocator,
    RunPlace,
    find_folder,
    find_rank,
)
from gridlink.client.net.poller import Poller
from gridlink.client.net.session import Session
from gridlink.client.offline.initial_budgets import AllCells, cells_of_all_ranks
from gridlink.client.old_grids import warn_of_old_grids
from gridlink.client.putting.output import Output
from gridlink.config.coupling import (
    BetweenCoupling,
    Coupling,
    MergedCoupling,
    StackedCoupling,
    couplings,
    gets_of,
)
from gridlink.config.cuts import ending_at
from gridlink.config.dated_messages import with_dates
from gridlink.config.edits.earlier_fields import for_a_model
from gridlink.config.edits.history import in_history
from gridlink.config.members import own_component, written_name
from gridlink.config.spec import (
    MAIN_GRID,
    SCALARS,
    ComponentSpec,
    InputSpec,
    LostReads,
    OutputSpec,
    RunSpec,
)
from gridlink.errors import ConfigError, GridlinkError, PeerLost, StepReleased
from gridlink.grids.grid import Grid
from gridlink.grids.mapped import for_run
from gridlink.plan import codec
from gridlink.plan.losses.question import searched_grids
from gridlink.plan.onto_points import refuse_on_points
from gridlink.plan.pieces import PieceWriter
from gridlink.plan.registration import Registration, grid_label, register
from gridlink.upgrade.lone_seams import refuse_reopened
from gridlink.util import signals
from gridlink.util.file_errors import StrictPath, outwaiting
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import STOPPED
from gridlink.wire.segment import read_word

Grids = Grid | Mapping[str, Grid] | None
Cells = ArrayLike | Mapping[str, ArrayLike | None] | None

AnInput = TypeVar("AnInput", bound=Input)

_START_PATIENCE = 20.0
"""The least time that brokers, which may be starting at the same moment, are given to answer."""
_role = ContextVar("role", default="")
_LOST_READS: dict[str, LostReads] = {"archive": "prevent", "viewer": "accept", "stand-in": "accept"}
"""By role, unless the run file says otherwise."""


@contextmanager
def joining_as(role: Literal["archive", "stand-in", "viewer"]) -> Iterator[None]:
    token = _role.set(role)
    try:
        yield
    finally:
        _role.reset(token)


@outwaiting
def join(
    component: str,
    rank: int | None = None,
    grid: Grids = None,
    cells: Cells = None,
    halo: Cells = None,
    run: RunPlace = None,
) -> Link:
    """Join the run as one rank of a component. It never waits for other ranks.

    `cells` are this rank's global indices into `grid`, and `halo` marks those that it reads but
    does not own. A component with several grids gives each argument as a dict by grid name.
    """
    if recording := os.environ.get(REPLAY):
        from gridlink.client.offline.replay import ReplayLink

        def replay(grids: Grids) -> Link:
            return ReplayLink(
                StrictPath(recording),
                component,
                rank,
                lambda s: _register(s, grids, cells, halo, 0),
            )

        try:
            return replay(grid)
        except ConfigError:
            if replayed := _as_recorded(replay, StrictPath(recording), component, grid):
                return replayed
            raise
    folder = find_folder(run)
    manifest = folder.manifest()
    component = own_component(manifest.run.components, component)
    spec = manifest.run.components.get(component)
    if spec is None:
        names = ", ".join(dict.fromkeys(map(written_name, manifest.run.components)))
        raise ConfigError(
            f'The run in {folder.path} has no component "{component}". It has {names}.'
        )
    check_world(component, spec.ranks)
    rank = find_rank(written_name(component), spec.ranks, rank)
    require_room(folder, component, rank, spec)
    locator = RunLocator.of_rank(folder, manifest, component, rank)
    place = folder.inheritance_dir / component
    component_carryover = place if place.exists() else None

    def live(grids: Grids) -> Link:
        poller = Poller(folder, manifest.run)
        regions = _region_check(folder, manifest.run, component, spec)
        link = enter(
            poller,
            locator,
            component,
            spec,
            rank,
            grids,
            cells,
            halo,
            component_carryover=component_carryover,
            admit=regions.before_join if regions else None,
        )
        if regions:
            link._first_checks = {n: partial(regions.at_first_get, n) for n in link.couplings}
        if rank == 0:
            outwaiting(open_own_gate)(folder, component)
        link._gated = frozenset((*spec.outputs, *link.couplings))
        return link

    def is_sound() -> bool:
        with suppress(ConfigError):
            return bool(_register(spec, grid, cells, halo, rank))
        return False

    try:
        return live(grid)
    except ConfigError:
        if link := _as_stored(live, folder, component, spec, grid, is_sound):
            return link
        raise


def _as_stored(
    live: Callable[[Grids], Link],
    folder: RunFolder,
    component: str,
    spec: ComponentSpec,
    given: Grids,
    is_sound: Callable[[], bool],
) -> Link | None:
    """For a rank that was just refused: the run may have been begun on another form of its grid."""
    from gridlink.client.joining.stored_grids import stored_forms
    from gridlink.upgrade.grids import deferring_refusals

    with deferring_refusals():
        grids = _grids(spec, _grid_names(spec), given)
    refusal = None
    for kept in stored_forms(folder, component, grids, is_sound):
        try:
            return live(kept)
        except ConfigError as error:
            refusal = refusal or error
    if refusal:
        raise refusal from None  # The grid was the run's, so this says what else is wrong.
    return None


def _as_recorded(
    replay: Callable[[Grids], Link], recording: Path, component: str, given: Grids
) -> Link | None:
    """Likewise for a recording, whose tracks compare the digests themselves."""
    from gridlink.client.offline.recording import read_label
    from gridlink.upgrade.grids import deferring_refusals, readings

    for reading in readings(unchecked=True):
        with suppress(ConfigError, KeyError):
            spec = read_label(recording).run.components[component]
            with deferring_refusals():
                grids = _grids(spec, _grid_names(spec), given)
            link = replay(kept := reading.as_begun(grids, lambda _: True, has_joined=True))
            warn_of_old_grids(component, link.rank, kept)
            return link
    return None


@outwaiting
def attach(
    name: str,
    inputs: Mapping[str, Mapping[str, Any]],
    *,
    grid: Grids = None,
    cells: Cells = None,
    rank: int = 0,
    ranks: int = 1,
    run: RunPlace = None,
    lost_reads: LostReads | None = None,
) -> Link:
    """Join a live run as a consumer that is not in the run file.

    `inputs` has the keys of the run file's inputs. Reading begins at `link.next_time(input)`.
    With `lost_reads="prevent"`, each get waits until no power cut can take its steps.
    """
    from gridlink.client.joining.eastward_fields import refuse_eastward_vectors
    from gridlink.config.runfile import guest
    from gridlink.plan.second_order_maps import refuse_maps_for_gradients
    from gridlink.plan.vectors_and_totals import why_no_shares

    folder = find_folder(run)
    manifest = folder.manifest()
    spec = guest(manifest.run, name, ranks, inputs, why_no_shares, lost_reads)
    wanted = couplings({**manifest.run.components, name: spec}).values()
    refuse_maps_for_gradients(each for each in wanted if each.consumer == name)
    if _role.get() == "viewer":
        spec = replace(spec, command="gridlink view")  # So that it holds back no wider mask.
    check_world(name, ranks)
    rank = find_rank(name, ranks, rank)
    locator = RunLocator.of_rank(folder, manifest, name, rank)
    regions = _region_check(folder, manifest.run, name, spec)
    poller, admit = Poller(folder, manifest.run), regions.before_join if regions else None
    link = enter(poller, locator, name, spec, rank, grid, cells, None, guest=True, admit=admit)
    patience = max(manifest.run.lost, _START_PATIENCE)
    refuse = partial(refuse_eastward_vectors, folder, manifest.run, name, spec, patience)
    try:
        refuse()
    except GridlinkError:
        link.close()
        raise

    def check_again(input: str) -> None:
        """At the first get, since a stand-in may have been yet to join."""
        refuse()
        if regions:
            regions.at_first_get(input)

    link._first_checks = {input: partial(check_again, input) for input in link.couplings}
    return link


def _region_check(
    folder: RunFolder, run: RunSpec, name: str, spec: ComponentSpec
) -> RegionCheck | None:
    """None for a stand-in, which throws its reads away, and the viewer, which shows what is put."""
    return None if _role.get() in ("stand-in", "viewer") else RegionCheck(folder, run, name, spec)


def enter(
    poller: Poller,
    locator: RunLocator,
    component: str,
    spec: ComponentSpec,
    rank: int,
    grid: Grids,
    cells: Cells,
    halo: Cells,
    guest: bool = False,
    component_carryover: Path | None = None,
    admit: Callable[[Registration], None] | None = None,
) -> Link:
    """`admit` may refuse the rank's cells, before the brokers hear of them."""
    run = locator.manifest.run
    try:
        with for_run(locator.folder.path):
            searched = searched_grids({**run.components, component: spec}, component)
            registration, grids = _register(spec, grid, cells, halo, rank, searched)
        _refuse_what_points_lack(run, component, spec, grids)
        if admit:
            admit(registration)
        make_link: Callable[..., Link] = Link
        if recording := "" if guest else os.environ.get(RECORD):
            from gridlink.client.offline.replay import claim_recording, recorder

            claim_recording(StrictPath(recording), locator.folder, run, component)
        writers = {name: PieceWriter(output, registration) for name, output in spec.outputs.items()}
        session = Session(poller, locator)
        patience = max(session.patience, _START_PATIENCE)
        if locator.stopped():
            raise STOPPED.error()

        @cache
        def claim() -> int:
            """Gives the run's history."""
            session.claim(component, rank, patience)
            return len(session.rewinds)

        rank_carryover = (
            inherit(component_carryover, run, component, rank, registration, claim, grids)
            if component_carryover
            else None
        )
        registered = Body.of(codec.encode(registration))
        if guest:
            wish = m.AttachGuest(0, component, spec, rank, registered.digest)
            component = _claim_as_guest(session, wish, patience)
        else:
            claim()
        refuse_reopened(locator.folder, run, session.rewinds)
        run = ending_at(in_history(run, session.rewinds), session.job_end)
        if not (guest or _role.get() == "archive"):
            run = for_a_model(run, component)
        spec = run.components.get(component, spec)
        sender, address = Sender(rank), ""
        if writers:
            name = callee(component, rank, session.life)
            address = poller.listen(session.bootstrap.local_host(), name, sender.receive)
        join = m.Join(socket.gethostname(), os.getpid(), address, rank_carryover is not None)
        join.restart_time, join.has_left = session.restart_time, session.left_at is not None
        join.launch = session.vouching.launch
        join.lost_reads = session.lost_reads = _lost_reads(run, spec, guest)
        with signals.held:
            call = session.submit(join, m.Joined, rank_carryover or registered)
            joined = session.wait(call, patience=patience)
            session.vouching.begin(joined, spec)
            if session.is_detached and spec.may_lose_ranks and session.left_at is None:
                take_no_more(session)  # Its first get may end it, with no close.
        begins = _await_start(session, patience) if guest else None
        for input in joined.lapsed:  # The question follows its cursors.
            session.wait(session.submit(m.GetOldestRead(input), m.OldestRead))
        if recording:
            make_link = recorder(
                StrictPath(recording), locator.folder, run, component, rank, registration
            )
    except BaseException as error:
        poller.close()
        if isinstance(error, GridlinkError):
            error.args = (with_dates(f"{component} rank {rank}: join(): {error}", run),)
        raise

    session.old_grid = warn_of_old_grids(component, rank, grids)
    most_ranks = max(each.ranks for each in (spec, *run.components.values()))

    def opened(kind: type[AnInput], coupling: Coupling) -> AnInput:
        word = read_word(spec.inputs, coupling.name)
        begin = None if begins is None else begins.get(coupling.key, 0)
        cursor = ReadCursor(session, coupling, joined, word, begin)
        return kind(session, cursor, registration, most_ranks)

    inputs: dict[str, AnyInput] = {}
    present = gets_of({**run.components, component: spec}, component)
    for name, coupling in present.items():
        if isinstance(coupling, MergedCoupling):
            served = coupling.with_all_versions()
            parts = {part: opened(PartInput, each) for part, each in served.parts.items()}
            inputs[name] = MergedInput(served, parts, registration.grids[coupling.input.grid])
        elif isinstance(coupling, StackedCoupling):
            present[name] = coupling = replace(coupling, lost=session.lost_at)
            members = [opened(Input, part.with_all_versions()) for part in coupling.parts]
            inputs[name] = StackedInput(coupling, dict(enumerate(members)))
        elif isinstance(coupling, BetweenCoupling):
            shape = registration.grids[coupling.input.grid].places.shape
            inputs[name] = BetweenInput(session, coupling, opened(Input, coupling.served), shape)
        else:
            inputs[name] = opened(Input, coupling.with_all_versions())
    reads = (read for other in run.components.values() for read in other.inputs.values())
    between = {r.output for r in reads if r.read_every and r.producer == session.component}
    remasked_at = run.edited_at if run.remasked and run.edited_at else 0
    outputs = {
        name: Output(session, sender, spec, name, writer, joined, remasked_at, name in between)
        for name, writer in writers.items()
    }
    starting = {i.coupling.input.grid for i in inputs.values() if i.coupling.input.initial}
    kept = {name: (grids[name], registration.grids[name]) for name in starting}
    all_cells = cache(partial(cells_of_all_ranks, locator.folder, component))
    initial = partial(
        _initial, session, present, kept, bool(run.start), all_cells if spec.ranks > 1 else None
    )
    link = make_link(locator.folder, run, spec, registration, session, outputs, inputs, initial)
    link.couplings, link._lost_members = present, session.lost_at
    return link


def _lost_reads(run: RunSpec, spec: ComponentSpec, guest: bool) -> LostReads:
    """What its gets wait for. A rank that goes back with its producers need wait for no disk.

    Nor need a guest that is to fail, since a power cut that takes steps drops every guest.
    """
    if spec.checkpoint_every or run.recovers_together:
        return "accept"
    chosen = spec.lost_reads or _LOST_READS.get(_role.get(), "fail")
    return "accept" if guest and chosen == "fail" else chosen


def _claim_as_guest(session: Session, wish: m.AttachGuest, patience: float) -> str:
    """If the guest whose place it was to take has left meanwhile, it is admitted anew."""
    while True:
        component = session.request(wish, m.AttachGuestReply, patience).component
        with suppress(StepReleased):
            session.claim(component, wish.rank, patience)
            return component


def _await_start(session: Session, patience: float) -> dict[str, int]:
    """Until every later put is sure to be kept for this guest. Each refusal takes a second."""
    for _ in range(ceil(patience)):
        start = session.request(m.AwaitGuestStart(0, session.component), m.GuestStart, patience)
        if not start.awaited:
            return start.begins
    raise PeerLost(
        f"the brokers of shard {', '.join(start.awaited[:4])}, which may put for this guest, have "
        f"not answered for {patience:.0f} s. See `gridlink status`."
    )


def _register(
    spec: ComponentSpec,
    grid: Grids,
    cells: Cells,
    halo: Cells,
    rank: int,
    searched: Container[str] = (),
) -> tuple[Registration, dict[str, Grid]]:
    names = _grid_names(spec)
    grids = _grids(spec, names, grid)
    if refusal := max((each.refusal for each in grids.values()), default=""):
        raise ConfigError(refusal)
    shares = _by_grid(cells, names), _by_grid(halo, names)
    return register(spec, grids, *shares, rank, _role.get() == "stand-in", searched), grids


def _refuse_what_points_lack(
    run: RunSpec, component: str, spec: ComponentSpec, grids: Mapping[str, Grid]
) -> None:
    """The planner would too, but by then the rank would have joined."""
    if points := {name for name, grid in grids.items() if grid.is_of_points}:
        for whole in gets_of({**run.components, component: spec}, component).values():
            for part in whole.each_part() if whole.input.grid in points else ():
                refuse_on_points(part)


def _grid_names(spec: ComponentSpec) -> set[str]:
    uses: list[InputSpec | OutputSpec] = [*spec.outputs.values(), *spec.inputs.values()]
    return {use.grid for use in uses} - {SCALARS}


def _by_grid(given: Any, names: set[str]) -> dict[str, Any]:
    """A component that uses one grid need not name it."""
    if given is None:
        return {}
    if isinstance(given, Mapping):
        return dict(given)
    return {next(iter(names)) if len(names) == 1 else MAIN_GRID: given}


def _grids(spec: ComponentSpec, names: set[str], given: Grids) -> dict[str, Grid]:
    grids: dict[str, Grid] = _by_grid(given, names)
    for name, grid in grids.items():
        if not isinstance(grid, Grid):
            raise ConfigError(
                f"{grid_label(name)} is of type {type(grid).__name__}. Make one with "
                "Grid.from_file(path), Grid.rectilinear or Grid.polygons."
            )
    for name in names - grids.keys():
        if source := spec.grids.get(name):
            grids[name] = Grid.from_file(source.file, **source.options)
    return grids


def _initial(
    session: Session,
    inputs: dict[str, Coupling],
    grids: dict[str, Any],
    dated: bool,
    all_cells: AllCells | None,
    name: str,
    time: int,
    deadline: float,
) -> Frame:
    from gridlink.client.offline.initial import initial_frame
    from gridlink.client.offline.initial_fill import uncovered_cells

    coupling = inputs[name]
    grid, share = grids[coupling.input.grid]
    uncovered = partial(uncovered_cells, session, coupling, time, deadline)
    return initial_frame(coupling, grid, share, time, dated, all_cells, uncovered)
