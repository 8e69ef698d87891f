"""A status boiled down to what one screen shows. Its size does not grow with the ranks."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

from msgspec import Struct

from gridlink.dates import DAY, time_label, with_dates, year_seconds
from gridlink.spec import RunSpec, longest
from gridlink.status import (
    SEEDS,
    BrokerStatus,
    Cause,
    ComponentStatus,
    InputStatus,
    RankStatus,
    Status,
    Timing,
    not_back,
)

Severity = Literal["well", "slow", "fault"]
MOST_FINDINGS = 5
MOST_BROKERS = 8
STEPS_TO_STALL = 3
"""A model that has made no call for this many of its usual steps is no longer just computing."""
_FIRST_STEP = 10.0
"""The same in seconds, until its pace is known."""


class Finding(Struct):
    severity: Severity
    text: str


class Shares(Struct):
    """How wall time divides. The three add up to 1."""

    computing: float
    waiting: float
    inside: float


class Progress(Struct):
    """One component."""

    name: str
    ranks: int
    states: dict[str, int]
    """How many ranks are in each state."""
    time: str
    sypd: float | None
    """Simulated years per day of wall time, in the recent steps of its slowest rank."""
    shares: Shares | None
    inputs: list[InputStatus]
    role: str
    """`guest`, `detached` or empty."""


class Overview(Struct):
    run: str
    findings: list[Finding]
    """Never empty, and the gravest first."""
    components: list[Progress]
    broker_states: dict[str, int]
    brokers: list[BrokerStatus]
    """The few that most deserve a look: the unwell, the coordinator, the fullest."""
    placed: int
    """Ranks that have joined, and so have data with brokers."""
    two_copies: int
    """Those of them whose data is whole on two brokers."""
    votes: int | None = None
    """How many of the seeds vote in the run's own etcd, if it has one."""


def overview(run: RunSpec, status: Status) -> Overview:
    ranks = by_component(status)
    placed = [rank for rank in status.ranks if is_placed(rank)]
    two_copies = sum(len(rank.holders) >= 2 for rank in placed)
    brokers = sorted(
        status.brokers,
        key=lambda b: (_is_well(b), not b.coordinator, -b.memory_bytes),
    )
    causes = delaying_causes(run, status, models=False)
    findings = _findings(status, causes, len(placed) - two_copies)
    findings += [Finding("slow", str(each)) for each in status.lost_members]
    return Overview(
        run=status.run,
        findings=[Finding(each.severity, with_dates(each.text, run)) for each in findings],
        components=[
            _progress(run, each, ranks[each.name], status.inputs) for each in status.components
        ],
        broker_states=dict(Counter(broker.state for broker in status.brokers)),
        brokers=sorted(brokers[:MOST_BROKERS], key=lambda broker: broker.name),
        placed=len(placed),
        two_copies=two_copies,
        votes=_votes(status),
    )


def is_placed(rank: RankStatus) -> bool:
    """Whether it has joined. While none of its holders answers, its state is given as absent."""
    return rank.state != "absent" or (rank.life > 0 and not rank.holders)


def _votes(status: Status) -> int | None:
    votes = [broker.votes for broker in status.brokers if broker.votes is not None]
    return sum(votes) if votes else None


def _is_well(broker: BrokerStatus) -> bool:
    return broker.state == "up" and not (broker.disk_error or broker.slow)


def slow_machine(broker: BrokerStatus) -> str:
    where = f"Machine {broker.machine} (broker {broker.name})"
    if broker.slow:
        return f"{where} has a slow {broker.slow}, and is kept from holding others' copies"
    return f"{where} had a slow {broker.was_slow} for a while"


def delaying_causes(run: RunSpec, status: Status, models: bool = True) -> list[Cause]:
    """The causes of waits, but for pure consumers' waits for a model that goes at its usual pace.

    An archiver spends all day in a get, and that is no news. Unless `models` is set, nor is
    one model's wait for another's usual step.
    """
    periods = {
        name: min(longest(output.every) for output in spec.outputs.values())
        for name, spec in run.components.items()
        if spec.outputs
    }
    ranks = by_component(status)

    def is_routine(cause: Cause) -> bool:
        if cause.kind != "computing" or not cause.idle:
            return False
        if models and periods.keys() & cause.waiters:
            return False
        timing = total_timing(ranks[cause.component])
        pace = wall(timing) / timing.model_seconds if timing.model_seconds else 0
        if not (pace or models):
            return cause.idle < _FIRST_STEP
        return cause.idle < max(1, STEPS_TO_STALL * pace * periods[cause.component])

    return [cause for cause in status.causes if not is_routine(cause)]


def by_component(status: Status) -> defaultdict[str, list[RankStatus]]:
    found = defaultdict(list)
    for rank in status.ranks:
        found[rank.component].append(rank)
    return found


def wall(timing: Timing) -> float:
    return timing.computing + timing.waiting + timing.inside


def total_timing(ranks: Iterable[RankStatus]) -> Timing:
    timings = [rank.timing for rank in ranks if rank.timing]
    return Timing(
        sum(timing.computing for timing in timings),
        sum(timing.waiting for timing in timings),
        sum(timing.inside for timing in timings),
        sum(timing.model_seconds for timing in timings),
    )


def shares_of(timing: Timing) -> Shares | None:
    whole = wall(timing)
    if whole <= 0:
        return None
    return Shares(timing.computing / whole, timing.waiting / whole, timing.inside / whole)


def sypd(run: RunSpec, ranks: Iterable[RankStatus], recent: bool = False) -> float | None:
    speeds = [speed for rank in ranks if (speed := (recent and rank.speed) or _mean_speed(rank))]
    return min(speeds) * DAY / year_seconds(run) if speeds else None


def _mean_speed(rank: RankStatus) -> float:
    timing = rank.timing
    return timing.model_seconds / wall(timing) if timing and wall(timing) > 0 else 0.0


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def _progress(
    run: RunSpec,
    component: ComponentStatus,
    ranks: Sequence[RankStatus],
    inputs: Sequence[InputStatus],
) -> Progress:
    states: Counter[str] = Counter(rank.state for rank in ranks)
    states["absent"] += component.ranks - len(ranks)
    return Progress(
        name=component.name,
        ranks=component.ranks,
        states=dict(+states),
        time="" if component.time is None else time_label(run, component.time),
        sypd=sypd(run, ranks, recent=True),
        shares=shares_of(total_timing(ranks)),
        inputs=[each for each in inputs if each.consumer == component.name],
        role=_role(component),
    )


def _role(component: ComponentStatus) -> str:
    roles = {"lost": component.is_lost, "detached": component.detached, "guest": component.guest}
    return next(filter(roles.get, roles), "")


def _findings(status: Status, causes: Sequence[Cause], exposed: int) -> list[Finding]:
    """The causes of waits, then the faults that nobody waits for yet.

    A rank that is merely late may be waiting for a peer in the model's own MPI. So a lost or
    suspended rank, a slow machine and a straggler all come before it.
    """
    found = [
        Finding("slow" if cause.kind in ("computing", "behind") else "fault", cause.text)
        for cause in causes[:MOST_FINDINGS]
    ]
    if stragglers := [rank for rank in status.ranks if rank.slowdown]:
        first = max(stragglers, key=lambda rank: rank.slowdown)
        text = (
            f"{first.component} rank {first.rank}, on host {first.host}, computes so slowly that "
            f"its steps take {first.slowdown:.1f} times as long as before"
        )
        faults = sum(finding.severity == "fault" for finding in found)
        found.insert(faults, Finding("slow", text + _others(stragglers, "rank")))
    if slow := [broker for broker in status.brokers if broker.slow]:
        faults = sum(finding.severity == "fault" for finding in found)
        found.insert(faults, Finding("slow", slow_machine(slow[0]) + _others(slow, "machine")))
    faults = sum(finding.severity == "fault" for finding in found)
    found[faults:faults] = _halted_ranks(status, causes)
    if busy := [broker for broker in status.brokers if broker.is_busy]:
        text = (
            f"The ranks on machine {busy[0].machine} (broker {busy[0].name}) slow each broker that "
            "holds their copy. Spread them over more machines"
        )
        found.append(Finding("slow", text + _others(busy, "machine")))
    if (more := len(causes) - MOST_FINDINGS) > 0:
        found.append(Finding("slow", f"And {counted(more, 'more cause')} of waits."))
    if failing := [broker for broker in status.brokers if broker.disk_error]:
        text = f"Broker {failing[0].name} cannot write to its disk: {failing[0].disk_error}"
        found.append(Finding("fault", text + _others(failing, "broker")))
    if awaited := [broker.name for broker in status.brokers if broker.awaited]:
        found.append(Finding("fault", f"The run cannot go on: {not_back(awaited[:4])}."))
    if down := [broker for broker in status.brokers if broker.state == "down"]:
        found.append(Finding("fault", f"Broker {down[0].name} is down{_others(down, 'broker')}"))
    if (votes := _votes(status)) is not None and votes < SEEDS:
        text = f"Only {votes} of {SEEDS} seeds vote, so it is not safe to lose or restart another."
        found.append(Finding("fault", text))
    if exposed:
        text = f"The data of {counted(exposed, 'rank')} lacks a copy."
        found.append(Finding("fault", " ".join([text, *_uncopied(status)[:MOST_FINDINGS]])))
    return found or [Finding("well", "Nobody is held up.")]


def _halted_ranks(status: Status, causes: Sequence[Cause]) -> Iterator[Finding]:
    """The lost and the suspended ranks, whether or not any call of Gridlink's waits for them."""
    named = {cause.component for cause in causes if cause.kind == "lost"}
    named |= {component.name for component in status.components if component.detached}
    if lost := [r for r in status.ranks if r.state == "lost" and r.component not in named]:
        first = lost[0]
        text = f"{first.component} rank {first.rank} has no process (last on host {first.host})"
        yield Finding("fault", text + _others(lost, "rank"))
    if suspended := [r for r in status.ranks if r.suspended and r.state == "running"]:
        first = suspended[0]
        if not any((c.component, c.rank) == (first.component, first.rank) for c in causes[:1]):
            text = (
                f"{first.component} rank {first.rank} is stopped by a signal or a debugger "
                f"(process {first.pid} on {first.host})"
            )
            yield Finding("slow", text + _others(suspended, "rank"))


def _uncopied(status: Status) -> list[str]:
    times = defaultdict[tuple[str, str], list[int]](list)
    for rank in status.ranks:
        for output, span in rank.one_copy.items():
            times[rank.component, output] += span
    return [
        f'Steps of {component}\'s "{output}" from t={min(span)} to t={max(span)} have one, and are '
        "being copied."
        for (component, output), span in times.items()
    ]


def _others(alike: Sequence[object], noun: str) -> str:
    return f", like {counted(len(alike) - 1, f'other {noun}')}." if len(alike) > 1 else "."
