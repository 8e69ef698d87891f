"""The run's status from a survey, and its progress from the heartbeats."""

from gridlink.cluster.diagnosis.cycles import call_text
from gridlink.cluster.diagnosis.root_cause import Findings
from gridlink.cluster.generations import awaited
from gridlink.cluster.membership import Membership, natural_order
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.resuming import resumed
from gridlink.cluster.walks import Walk, listed
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import count_due
from gridlink.wire.report import SUSPENDED, Health, ProgressSummary, RankReport
from gridlink.wire.status import (
    BrokerStatus,
    ComponentStatus,
    InputStatus,
    RankState,
    RankStatus,
    Status,
)


def outline(view: ClusterMetadata, brokers: Membership, coordinator: str) -> Status:
    """What needs no survey."""
    status = Status(run=view.spec.name, generation=view.run.generation)
    status.rewinds, status.resumed = view.run.rewinds, resumed(view)
    status.lost_members = view.run.lost_members
    names = sorted(brokers.known, key=natural_order)
    status.brokers = [_broker(brokers, name, name == coordinator) for name in names]
    absent = set(awaited(view, brokers))
    for broker in status.brokers:
        broker.awaited = broker.name in absent
    return status


def whole_holders(view: ClusterMetadata, brokers: Membership) -> dict[str, list[str]]:
    """By shard, the brokers that have all its data now."""
    return {
        shard: [holder.name for holder in placement.whole if brokers.alive(holder)]
        for shard, placement in view.placements.items()
    }


def add_ranks(
    status: Status,
    view: ClusterMetadata,
    registry: RankRegistry,
    holders: dict[str, list[str]],
    findings: Findings,
) -> Walk[None]:
    """With the components and inputs, which sum them up."""
    by_component: dict[str, list[RankStatus]] = {}
    for name, spec in view.specs.items():
        record = view.components[name]
        if record.guest and record.detached:
            continue
        inputs = [] if spec.outputs else [c for c in view.couplings.values() if c.consumer == name]
        firsts, known, times = [(each, each.first) for each in inputs], registry.ranks(name), []
        ranks = by_component[name] = []
        for rank in range(spec.ranks):
            report = findings.ranks.get((name, rank))
            each = _rank(name, rank, holders.get(known.shards[rank]), known.lives[rank], report)
            each.replaced = registry.is_replaced(name, rank, each.life)
            ranks.append(each)
            if report and report.time is not None:
                times.append(_time(report, firsts))
            yield 1
        status.ranks += ranks
        status.components.append(
            ComponentStatus(
                name=name,
                ranks=spec.ranks,
                joined=sum(rank.state != "absent" for rank in ranks),
                time=min(times, default=None),
                restart_time=view.restart_time(name),
                restarted_with=record.restarted_with,
                detached=record.detached or view.is_lost(name),
                is_lost=view.is_lost(name),
                guest=record.guest is not None,
            )
        )
    for coupling in view.couplings.values():
        if view.lost_from(coupling) is None:
            status.inputs.append((yield from _input(coupling, by_component)))


def progress(view: ClusterMetadata, brokers: Membership) -> ProgressSummary:
    """A component counts as running too while some of its ranks have yet to join."""
    running = [
        name
        for name, record in view.components.items()
        if record.registration == "open"
        and not (record.fault or record.detached or view.is_lost(name))
    ]
    parts = [broker.progress for broker in brokers.live()]
    running += [name for part in parts for name in part.running]
    return ProgressSummary.of(running, (pair for part in parts for pair in part.unput.items()))


def reached(view: ClusterMetadata, brokers: Membership) -> int:
    """A number that grows with what a next job need not repeat."""
    checkpoints = [record.checkpoint for record in view.checkpointing()]
    return sum(checkpoints or progress(view, brokers).unput.values())


def _broker(brokers: Membership, name: str, coordinator: bool) -> BrokerStatus:
    record, broker = brokers.known[name], brokers.named(name)
    card, health = record.card, broker.health if broker else Health()
    return BrokerStatus(
        name=name,
        pid=card.pid,
        data_dir=card.data_dir,
        state="down" if broker is None else "draining" if record.draining else "up",
        drained=broker is None and record.draining and not record.given_up,
        host=card.host,
        machine=card.machine,
        address=card.address,
        coordinator=coordinator,
        votes=health.votes,
        memory_bytes=health.memory_bytes,
        disk_bytes=health.disk_bytes,
        disk_error=health.disk_error,
        slow=record.slow if broker else "",
        was_slow=record.was_slow,
        is_busy=name in brokers.busy,
    )


def _time(report: RankReport, inputs: list[tuple[Coupling, int]]) -> int:
    """Gets that take the short way move only a cursor, so a rank that never puts goes by those.

    Each input comes with its first read.
    """
    time = report.time or 0
    for each, first in inputs:
        if (unread := report.inputs.get(each.name, first)) > first:
            time = max(time, unread - each.input.every)
    return time


def _rank(
    component: str, rank: int, holders: list[str] | None, life: int, report: RankReport | None
) -> RankStatus:
    """`holders` is None if its shard has no placement."""
    if report is None:  # With a life, it has data with brokers that do not answer.
        life = 0 if holders is None else life
        return RankStatus(component=component, rank=rank, holders=holders or [], life=life)
    return RankStatus(
        component=component,
        rank=rank,
        state=_state(report, life),
        holders=holders or [],
        host=report.host,
        pid=report.pid,
        life=report.life,
        outputs=report.outputs,
        inputs=report.inputs,
        call=call_text(report.wait) if report.wait else "",
        timing=report.timing,
        speed=report.speed,
        ended=report.ended,
        parting=report.exit_cause.kind if report.exit_cause else "",
        broke_off=report.broke_off,
        time=report.time,
        inherited=report.inherited,
        one_copy=report.one_copy,
        away=report.away or 0.0,
        is_old=report.is_old,
        suspended=report.reason == SUSPENDED,
    )


def _state(report: RankReport, life: int) -> RankState:
    """A restart of its component ends a rank's life, and so takes back its close."""
    if not report.joined:
        return "absent"
    if report.closed:
        return "closed" if report.life >= life else "lost"
    if report.away != 0:
        return "lost"
    return "waiting" if report.wait else "running"


def _input(coupling: Coupling, ranks: dict[str, list[RankStatus]]) -> Walk[InputStatus]:
    """A rank that nobody needs may be far ahead of the rest, so the slowest producer counts.

    Or it may have closed without a single call.
    """
    spec, producers = coupling.input, ranks[coupling.producer]
    busy = [rank for rank in producers if rank.state != "closed" or rank.time is not None]
    unsaved = min((yield from listed(r.outputs.get(spec.output, 0) for r in busy or producers)))
    readers = [rank for rank in ranks[coupling.consumer] if rank.state != "closed"]
    first = coupling.first
    unreads = yield from listed(rank.inputs.get(coupling.name, first) for rank in readers)
    unread = min(unreads, default=None)
    behind = 0 if unread is None else count_due(spec.every, unread, unsaved + spec.lag)
    return InputStatus(
        consumer=coupling.consumer,
        input=coupling.name,
        producer=coupling.producer,
        output=spec.output,
        behind=max(0, behind),
        max_behind=spec.max_behind,
    )
