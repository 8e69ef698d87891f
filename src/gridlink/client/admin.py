"""What commands ask of a running run. Each raises `Timeout` if no coordinator answers in time."""

import logging
import math
import secrets
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from math import inf
from typing import Any, Literal

import msgspec
import numpy as np
from xxhash import xxh3_128_digest

from gridlink.client.net.caller import calling
from gridlink.client.net.discovery import RunLocator
from gridlink.cluster.metadata import COMMON, PUBLIC, ClusterMetadata
from gridlink.cluster.rewinding import Gap, choose_cut, cuts_with, refuse_lost
from gridlink.config.cuts import most_cuts
from gridlink.config.members import written_name
from gridlink.config.times.periods import Interval
from gridlink.errors import ConfigError, GridlinkError, RunStopped, Timeout
from gridlink.grids.arrays import Bools
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.footprint import expand, grid_size
from gridlink.plan.grid_assembly import assembled
from gridlink.plan.registration import Registration
from gridlink.plan.registration_set import unpack_registrations
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.summary import storage_advice, summarize, worst_disk
from gridlink.util.checked_json import checked, with_digest
from gridlink.util.durable import write_whole
from gridlink.util.starts import Past
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest
from gridlink.wire.job import Orders
from gridlink.wire.plan_report import PlanReport
from gridlink.wire.records import STOPPED, EastwardFields, Placement, not_back
from gridlink.wire.report import ProgressSummary
from gridlink.wire.status import Status

log = logging.getLogger(__name__)

_WAYS = 5
"""To a holder: the direct one, and tunnels."""
_SECOND_OPINION = 0.5
"""After this long without an answer, another broker is asked too."""
_PATIENCE = 5.0
"""How long `stop` waits for a sign of a coordinator, and then for the last status."""
_REWIND = 60.0
"""Beyond `timeouts.lost`, which the shards may wait for a machine that is missing."""
_MANY_RANKS = 1000
"""Past this, those two grow with the run."""
_LAST_STATUS = "status.json"
_NEEDS_UP = "If its brokers are not running, start them with `gridlink up`."
_NEEDS_SEEDS = "Most of its seeds must be running and within reach, with this machine's token."


def status(folder: RunFolder, timeout: float = 10, via: BrokerInfo | None = None) -> Status:
    """With `via`, here and below, only that broker is asked, and only for as long as it runs."""
    found: Status = _ask(folder, m.GetStatus(1), timeout, via).status
    return found


def progress(
    folder: RunFolder, timeout: float = 10, via: BrokerInfo | None = None
) -> ProgressSummary:
    """It may be some seconds old, but costs the coordinator no survey."""
    found: ProgressSummary = _ask(folder, m.GetProgress(1), timeout, via).progress
    return found


def stop(
    folder: RunFolder,
    timeout: float = 60,
    via: BrokerInfo | None = None,
    keep_status: bool = True,
    failed: str = "",
    finished: bool = False,
    lost: bool = False,
) -> None:
    """Have every broker write what it holds to disk and exit. `failed` is the machine to blame.

    A slow disk may take long, so the wait outlasts `timeout` while a coordinator is at work.
    """
    patience = min(timeout, _PATIENCE * _size(folder.manifest()))
    progress(folder, patience, via)  # Without a coordinator, give up early.
    cut_short = bool(failed)
    if keep_status:
        with suppress(Timeout, OSError):
            forget_status(folder)
            keep(folder, last := status(folder, patience, via))
            own = folder.manifest().run.components.keys()
            needed = own - {each.name for each in last.components if each.detached}
            cut_short |= any(r.component in needed and r.state != "closed" for r in last.ranks)
    request, look = m.Stop(1, failed, finished, cut_short, lost), timeout / 3
    _ask(folder, request, look, via, lambda: _at_work(folder, timeout - look, via))


def is_stopping(folder: RunFolder, timeout: float, via: BrokerInfo | None = None) -> bool:
    """Whether a coordinator says that it waits for the brokers' last writes."""
    try:
        _ask(folder, m.GetMetadata(1), timeout, via)
    except GridlinkError as error:
        return isinstance(error, RunStopped)
    return False


def _at_work(folder: RunFolder, timeout: float, via: BrokerInfo | None) -> bool:
    """Whether a coordinator answers, and can write its records."""
    try:
        _ask(folder, m.GetMetadata(1), timeout, via)
    except GridlinkError as error:
        return isinstance(error, RunStopped)
    return True


def forget_status(folder: RunFolder) -> None:
    (folder.path / _LAST_STATUS).unlink(missing_ok=True)


def keep(folder: RunFolder, last: Status) -> None:
    """For `gridlink report`, once the run has stopped."""
    try:
        write_whole(folder.path / _LAST_STATUS, with_digest(msgspec.json.encode(last)))
    except OSError as error:
        log.warning("Cannot keep the run's last status: %s", error)


def last_status(folder: RunFolder) -> Status:
    try:
        return msgspec.json.decode(checked((folder.path / _LAST_STATUS).read_bytes()), type=Status)
    except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"The run in {folder.path} stopped without leaving its last status ({error})."
        ) from None


def detach(folder: RunFolder, component: str, timeout: float = 10) -> None:
    """It waits for the disks of the component's sources, for as long as a coordinator does."""
    _ask(folder, m.Detach(1, component), timeout, wait_on=lambda: _at_work(folder, 1, None))


def drain(folder: RunFolder, broker: str, timeout: float = 600, lost: bool = False) -> None:
    """Returns when the broker holds nothing any more. It then exits.

    With `lost`, a broker that does not answer is given up at once, with whatever only it has.
    Of one that answers, the unreadable copies that shards wait for are.
    """

    def check() -> None:
        if folder.stopped_file.exists() and not _at_work(folder, _PATIENCE, None):
            raise RunStopped(f"The run in {folder.path} has stopped. {_NEEDS_UP}")

    _ask(folder, m.Drain(1, broker, 1 + secrets.randbits(62), lost), timeout, check=check)


def recover(folder: RunFolder, timeout: float, go_back: bool = False) -> None:
    """Returns when the records have been rebuilt."""
    _ask(folder, m.Recover(1, go_back), timeout)


def losses(folder: RunFolder, timeout: float, via: BrokerInfo | None = None) -> m.Losses:
    found: m.Losses = _ask(folder, m.GetLosses(1), timeout, via)
    return found


def supervise(
    folder: RunFolder, request: m.Supervise, timeout: float, via: BrokerInfo | None = None
) -> Orders:
    orders: Orders = _ask(folder, request, timeout, via).orders
    return orders


def roll_back(folder: RunFolder, generation: int, timeout: float) -> None:
    _ask(folder, m.RollBack(1, generation), timeout)


def await_end(folder: RunFolder, seed: str, asker: int, timeout: float, life: int = 0) -> m.Ended:
    """How the run ends, once it stops. Only an asker's last question is answered."""
    with calling(folder) as caller:
        for _ in caller.attempts(timeout, timeout, pause=_SECOND_OPINION / 5):
            caller.send(seed, m.AwaitEnd(1, asker, life))
        caller.wait(0)  # The answer may have come while this process was frozen.
    if isinstance(caller.reply, m.Ended):
        return caller.reply
    raise Timeout(f"The run has not stopped in {timeout:g} s.")


def restart(
    folder: RunFolder,
    card: BrokerInfo,
    component: str,
    seen: int,
    timeout: float,
    whole: bool = False,
    along: Collection[str] = (),
) -> int:
    """Have the other machines restart their ranks of it too. Gives its count of restarts.

    Unless `whole`, that is only for a component with checkpoints.
    """
    request = m.Restart(1, component, seen, card.name, card.machine, whole, list(along))
    counts: dict[str, int] = _ask(folder, request, timeout).counts
    return counts[component]


def begin_job(folder: RunFolder, length: Interval, alone: bool, timeout: float) -> int:
    """The cut at which the job ends, or 0 if it goes on to `run.end`."""
    return int(_ask(folder, m.BeginJob(1, length, alone), timeout).time)


def tell(
    folder: RunFolder, word: m.Relaunch | m.Exited, timeout: float, via: BrokerInfo | None = None
) -> m.Spared:
    """Return once the coordinator has recorded what a supervisor says of its ranks."""
    reply = _ask(folder, word, timeout, via)
    return reply if isinstance(reply, m.Spared) else m.Spared(reply.ticket)


def restarts(
    folder: RunFolder, card: BrokerInfo, timeout: float = 1, seen: dict[str, int] | None = None
) -> dict[str, int]:
    """How often each component has restarted, if this broker can tell of others than `seen`."""
    with suppress(Timeout):
        if isinstance(
            reply := _ask(folder, m.GetRestartCounts(1, seen), timeout, card),
            m.GetRestartCountsReply,
        ):
            return reply.counts
    return {}


def rewind(
    folder: RunFolder,
    wanted: int | None,
    history: int | None = None,
    check: Callable[[ClusterMetadata, int], None] = lambda view, cut: None,
    patience: float = math.inf,
    by_itself: bool = False,
) -> tuple[int, ClusterMetadata]:
    """Begin a new history, unless the run has left this one. Gives the cut, and the run before.

    `check` is given those two before anything changes, and may raise. `patience` shortens the wait
    for each shard's first answer. A supervisor's rewind is `by_itself`, and brings no member back.
    """
    timeout = _REWIND + folder.manifest().run.lost
    before = browse(folder, timeout)
    if history not in (None, before.run.history):
        return before.run.rewinds[-1], before
    if not before.spec.rewinds_by_itself:  # or else the new generation looks on the disks
        refuse_lost(before, [shard for shard, each in before.placements.items() if each.lost])
    gaps: set[Gap] = set()
    for shard in [shard for shard, p in before.placements.items() if p.complete and not p.lost]:
        query = m.GetLackingCuts(shard, 0)
        if answer := _ask_shard(folder, before.placements, query, min(timeout, patience)):
            gaps |= msgspec.msgpack.decode(answer.data.data, type=set[Gap])

    def schedules(key: str) -> list[ShardSchedule]:
        consumer = before.couplings[key].consumer
        return list(_as_schedules(_inspect(folder, before, consumer, "schedule", key, timeout)))

    cut = choose_cut(before, wanted, cuts_with(before, gaps, schedules))
    check(before, cut)
    latest = before.last_cut() if wanted is None else None
    _ask(folder, m.Rewind(1, cut, before.run.history, latest, by_itself), timeout)
    after = browse(folder, timeout)
    made = after.run.rewinds[before.run.history :]
    if not made and latest not in (None, after.last_cut()):
        return rewind(folder, wanted, history, check, patience, by_itself)
    if not made or (history is None and made != (cut,)):  # A late request is answered too.
        raise GridlinkError(
            f"The rewind to t={cut} is not on record: another came first, or the coordinator has "
            "changed. Give the command again."
        )
    return made[-1], before


def models_past_cut(folder: RunFolder, shard: str | None, timeout: float) -> set[str]:
    """Those that could join only after a rewind, by the word of one shard or of all."""
    view, found = browse(folder, timeout, (*COMMON, "placement/")), set[str]()
    for name, placement in list(view.placements.items()):
        if placement.lost:
            return set(view.spec.components)
        if placement.complete and shard in (None, name):
            query = m.GetModelsPast(name, 0, view.last_cut())
            if answer := _ask_shard(folder, view.placements, query, timeout):
                found |= msgspec.msgpack.decode(answer.data.data, type=set[str])
    return found


def declare_role(folder: RunFolder, component: str, role: Literal["stand-in", "archive"]) -> None:
    _ask(folder, m.DeclareRole(1, component, role), _REWIND + folder.manifest().run.lost)


def declare_regional(folder: RunFolder, component: str) -> None:
    _ask(folder, m.DeclareRegional(1, component), _REWIND + folder.manifest().run.lost)


def declare_eastward(folder: RunFolder, component: str, fields: Mapping[str, set[str]]) -> None:
    run, named = folder.manifest().run, {key: sorted(each) for key, each in fields.items() if each}
    note = EastwardFields(run.components[component].command, named) if named else None
    _ask(folder, m.DeclareEastward(1, component, note), _REWIND + run.lost)


def inspect_shard(
    folder: RunFolder, view: ClusterMetadata, request: m.Inspect, timeout: float
) -> Body | None:
    is_placed = request.shard in view.placements
    return _ask_shard(folder, view.placements, request, timeout) if is_placed else None


def saved_piece(folder: RunFolder, placement: Placement, name: str) -> Body | None:
    """If it is still kept, and its holder answers soon."""
    with suppress(GridlinkError):
        request = m.Inspect("piece", name, shard=placement.shard, ticket=1)
        return _ask_shard(folder, {placement.shard: placement}, request, _PATIENCE)
    return None


def plan(folder: RunFolder, timeout: float = 10) -> PlanReport:
    view = browse(folder, timeout)
    report = PlanReport(inputs={}, storage={})
    for key, coupling in view.couplings.items():
        bodies = _inspect(folder, view, coupling.consumer, "schedule", key, timeout)
        report.inputs[key] = summarize(coupling, _as_schedules(bodies)) if bodies else None
    for component, footprints in view.footprints.items():
        fed = [coupling for coupling in view.couplings.values() if coupling.producer == component]
        for shard, footprint in footprints.items():
            ranks = view.components[component].shards.get(shard, 0)
            worst = worst_disk(
                view.specs[component],
                ranks,
                footprint.piece_bytes,
                fed,
                most_cuts(view.spec),
                logs_puts=view.placements[shard].logs_puts,
            )
            for holder in view.placements[shard].holders:
                report.storage[holder.name] = report.storage.get(holder.name, 0) + worst
    report.advice = storage_advice(view.spec, max(report.storage.values(), default=0))
    return report


def grid(folder: RunFolder, component: str, grid_name: str = "", timeout: float = inf) -> Grid:
    """A component's grid, from its ranks' registrations. It waits until they have all joined.

    A member that was lost before it had joined is taken to have another member's.
    """
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        view = browse(folder, max(10, folder.manifest().run.lost))
        if component not in view.components:
            raise ConfigError(f"The run has no component {component}.")
        if view.is_lost(component) and view.components[component].registration != "sealed":
            copies = (n for n in view.spec.components if written_name(n) == written_name(component))
            component = next(name for name in copies if not view.is_lost(name))
        if failure := view.failure(component):
            raise failure.error()
        with suppress(Timeout):
            return _grid(folder, view, component, grid_name)
        time.sleep(0.2)
    raise Timeout(f"{component} has not joined within {timeout:g} s.", component)


def _grid(folder: RunFolder, view: ClusterMetadata, component: str, name: str) -> Grid:
    """Raises `Timeout` until all its ranks have joined. Only a new start can change their cells."""
    shards, footprints = view.components[component].shards, view.footprints.get(component, {})

    def fetch() -> Iterator[list[Registration]]:
        return map(unpacked, _answers(folder, view, component, "registrations", component, 10))

    def unpacked(body: Body | None) -> list[Registration]:
        if body is None:
            raise Timeout(f"{component} has not joined.")
        return [*unpack_registrations(body.data).values()]

    if not shards or shards.keys() - footprints.keys():
        raise Timeout(f"{component} has not joined.")
    size = grid_size(footprints.values(), name)
    origin = codec.encode((view.run.generation, view.run.history, sorted(footprints.items())))
    return assembled(folder.path, component, name, size, xxh3_128_digest(origin), fetch)


def registrations(folder: RunFolder, view: ClusterMetadata, component: str) -> list[Registration]:
    """Empty until all its ranks have joined."""
    bodies = _inspect(folder, view, component, "registrations", component, 10) or []
    return [each for body in bodies for each in unpack_registrations(body.data).values()]


def covers(folder: RunFolder, timeout: float = 10) -> dict[tuple[str, str], Bools]:
    """Roughly where each grid lies, by component and name, once all the ranks have joined."""
    view = browse(folder, timeout)
    return {
        (component, grid): np.any([expand(each.grids[grid].cover) for each in parts.values()], 0)
        for component, parts in view.footprints.items()
        if view.components[component].registration == "sealed"
        for grid in next(iter(parts.values())).grids
    }


def browse(folder: RunFolder, timeout: float, keys: tuple[str, ...] = PUBLIC) -> ClusterMetadata:
    """The records whose keys begin so. A call that every machine makes should ask for few."""
    view = ClusterMetadata(folder.manifest().run)
    view.apply(_ask(folder, m.GetMetadata(1, keys), timeout).records)
    return view


def past(folder: RunFolder, timeout: float) -> Past:
    """A live run's. Raises `RunStopped` if it stops before it has answered."""

    def check() -> None:
        if folder.stopped_file.exists():
            raise STOPPED.error()

    view = ClusterMetadata(folder.manifest().run)
    view.apply(_ask(folder, m.GetMetadata(1, ("run",)), timeout, check=check).records)
    return folder.past(view.run)


def _inspect(
    folder: RunFolder, view: ClusterMetadata, component: str, what: Any, name: str, timeout: float
) -> list[Body] | None:
    """An answer from each of the component's shards, or None if one has none yet."""
    bodies = []
    for body in _answers(folder, view, component, what, name, timeout):
        if body is None:
            return None
        bodies.append(body)
    return bodies or None


def _answers(
    folder: RunFolder, view: ClusterMetadata, component: str, what: Any, name: str, timeout: float
) -> Iterator[Body | None]:
    for shard in view.components[component].shards:
        placement = view.placements.get(shard)
        if placement is None or placement.lost or not placement.complete:
            yield None
        else:
            request = m.Inspect(what, name, shard=shard, ticket=1)
            yield _ask_shard(folder, view.placements, request, timeout)


def _as_schedules(bodies: list[Body] | None) -> Iterator[ShardSchedule]:
    return (codec.decode(body.data, ShardSchedule) for body in bodies or ())


def _ask_shard(
    folder: RunFolder,
    placements: dict[str, Placement],
    request: m.Inspect | m.GetLackingCuts | m.GetModelsPast,
    timeout: float,
) -> Body | None:
    """A shard drops what is sent to an epoch that has ended, so it is followed if it moves.

    `placements` is brought up to date meanwhile, so that the next shard is asked where it is.
    A holder that answers no ping is also asked by way of other brokers.
    """
    asked = tries = 0
    with calling(folder) as caller:
        for attempt in caller.attempts(timeout, _SECOND_OPINION, pause=_SECOND_OPINION):
            if attempt > 1:
                placements |= browse(folder, timeout, ("placement/",)).placements
            placement = placements[request.shard]
            if placement.lost and not isinstance(request, m.Inspect):
                return None
            early = None if isinstance(request, m.Inspect) else placement.source
            holder = placement.near if placement.active else early
            if holder and (placement.epoch > asked or not (caller.open and caller.is_heard)):
                tries, asked = tries + 1 if placement.epoch == asked else 0, placement.epoch
                others = (each.address for p in placements.values() for each in p.holders)
                seeds = folder.seeds(folder.manifest()) if tries else []
                ways = [*dict.fromkeys([holder.address, *seeds, *others])][:_WAYS]
                way = ways[tries % len(ways)]
                tunnel = [m.Tunnel(holder.life, request.shard)] * (way != holder.address)
                caller.send(way, msgspec.structs.replace(request, epoch=asked), [*tunnel, m.Ping()])
    if caller.reply is not None:
        body, caller.body = caller.body, None  # Only the collector frees the caller.
        return body
    cause = f": {not_back(awaits)}" if (awaits := placements[request.shard].awaits) else ""
    raise Timeout(
        f"The holders of shard {request.shard} have not answered in {timeout:g} s{cause}."
    )


def _ask(
    folder: RunFolder,
    request: m.Request,
    timeout: float,
    via: BrokerInfo | None = None,
    wait_on: Callable[[], bool] = bool,
    check: Callable[[], None] = lambda: None,
) -> Any:
    """Any broker passes a request on, also to the next coordinator. Each may be repeated.

    `wait_on` says whether to wait for another `timeout`. The answer may come while it decides.
    `check` may raise, when the last broker that was asked is gone.
    """
    if via:
        with calling(folder) as caller:
            caller.send(via.address, request)
            while not caller.wait(timeout) and caller.open and wait_on():
                pass
            if caller.wait(0):
                return caller.reply
            why = f"in {timeout:g} s" if caller.open else "before its end"
        raise Timeout(f"No coordinator has answered broker {via.name} {why}. {_NEEDS_SEEDS}")
    locator = RunLocator(folder, folder.manifest())
    patience = _SECOND_OPINION
    if isinstance(request, m.GetStatus):  # Each copy may cost a survey of its own.
        patience *= _size(locator.manifest)
    with calling(folder) as caller:
        waiting = True
        while waiting:
            for attempt in caller.attempts(timeout, patience, pause=0.02):
                if attempt > 1 and not caller.open:
                    check()
                if address := locator.address(attempt):
                    caller.send(address, request)
            waiting = caller.reply is None and wait_on()
            if caller.wait(0):
                return caller.reply
    raise Timeout(
        f"No coordinator of the run in {folder.path} has answered in {timeout:g} s. "
        + (_NEEDS_SEEDS if locator.manifest.seeds else _NEEDS_UP)
    )


def _size(manifest: RunManifest) -> float:
    return max(1, manifest.run.ranks / _MANY_RANKS)
