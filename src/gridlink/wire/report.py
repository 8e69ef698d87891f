"""What a broker tells the coordinator when it surveys the run."""

from collections.abc import Iterable, Mapping
from functools import cache, partial
from itertools import pairwise
from math import inf
from typing import Literal

from msgspec import Struct

from gridlink import errors
from gridlink.wire.status import Timing

SUSPENDED = "stopped by a signal or a debugger"
"""A rank's `reason`."""
BRIEF = 1.25
"""A get that is younger may be a poll of under a second, or one whose `Cancel` is on its way."""
MOST_EDGES = 256
"""Of gets that wait for one shard's puts. Past so many, each get has only one blocker there."""


class Failure(Struct, frozen=True, array_like=True):
    """An error on its way to a caller."""

    kind: str
    text: str
    component: str | None = None
    rank: int | None = None
    time: int | None = None

    def error(self) -> errors.GridlinkError:
        kind = _KINDS.get(self.kind, errors.GridlinkError)
        return kind(self.text, self.component, self.rank, self.time)


_KINDS = {kind.__name__: kind for kind in errors.GridlinkError.__subclasses__()}


class Wait(Struct, array_like=True, gc=False):
    ticket: int
    call: Literal["put", "get"]
    name: str
    time: int
    seconds: float
    shards: list[str] = []
    """The shards that have not answered for it."""
    only_asks: bool = False
    """It asks those shards what they keep or cover, and so waits for no put."""
    unasked: float = 0.0
    """Of a poll's seconds, those since its last get. It may have been given up."""
    same_shards: bool = False
    """They are left out, and are those of the wait before it in its broker's report."""
    quiet: float = inf
    """Seconds since any of them last sent bytes."""
    may_go_on: bool = False
    others: tuple[str, ...] = ()
    """Both as in its `Get`."""


class RankReport(Struct, array_like=True, gc=False):
    component: str
    rank: int
    life: int
    idle: float
    """Seconds since its last call, or since this holder took the shard."""
    registered: bool = False
    joined: bool = False
    """Since the run last resumed."""
    closed: bool = False
    is_old: bool = False
    """It joined before all brokers last started, and so perhaps in an earlier job."""
    host: str = ""
    pid: int = 0
    outputs: dict[str, int] = {}
    inputs: dict[str, int] = {}
    time: int | None = None
    away: float | None = None
    """Seconds since its connection ended; 0 while it lasts; None if this holder never had one."""
    wait: Wait | None = None
    exit_cause: Failure | None = None
    """The error that it left on."""
    timing: Timing | None = None
    reason: str = ""
    """Why it makes no calls, if it has said so or its process is stopped."""
    unplanned: dict[str, Failure] = {}
    """The inputs whose plans have failed in its shard."""
    checkpoints: tuple[int, ...] = ()
    """The last checkpoints that it has taken."""
    speed: float | None = None
    ended: bool = False
    """Its readers may have been told of its close, even if that is void now."""
    polls: list[Wait] = []
    """The other reads that it has asked for more than once, and not had."""
    uncommitted: dict[str, int] = {}
    """By output, a put that far has. The rank commits it in any call, if it has not yet."""
    one_copy: dict[str, tuple[int, int]] = {}
    """As in `RankStatus`."""
    withheld: dict[str, int] = {}
    """By output, the first put that is not served until the component's ranks have vouched."""
    unvouched: dict[str, int] = {}
    """By output, the first saved put for which its present life has yet to vouch."""
    inherited: dict[str, int] = {}
    """As in `RankStatus`."""
    broke_off: bool = False
    """As in `RankStatus`."""

    @property
    def waits(self) -> list[Wait]:
        return [self.wait, *self.polls] if self.wait else self.polls


class WaitEdge(Struct, array_like=True):
    """Ranks of one end of a coupling that all wait for the same ranks of the other."""

    coupling: str
    call: Literal["put", "get"]
    time: int
    waiters: list[int]
    blockers: list[int]
    """Empty if the coupling is not planned yet."""
    overdue: bool = False
    """Whether a put is held for the consumer's next checkpoint."""
    after_cut: int | None = None
    """If it is held for the run's next cut: the last one."""

    @property
    def awaits_puts(self) -> bool:
        return self.call == "get" and bool(self.blockers)


Pace = Literal["steady", "overdue", "none"]
"""Whether all of a broker's producer ranks keep putting, if it has any that are not closed."""


class ProgressSummary(Struct, array_like=True):
    """What the coordinator knows of the ranks without a survey."""

    running: list[str] = []
    """The components with a rank that has a process and has not closed."""
    unput: dict[str, int] = {}
    """For each `component.output`, the first step that none of its ranks has put."""

    @classmethod
    def of(cls, running: Iterable[str], unput: Iterable[tuple[str, int]]) -> "ProgressSummary":
        """Names may repeat."""
        return cls(sorted(set(running)), dict(sorted(unput)))


class Health(Struct, array_like=True):
    memory_bytes: int = 0
    disk_bytes: int = 0
    disk_free: int = 0
    disk_error: str = ""
    votes: bool | None = None
    ending: bool = False
    """It has had SIGTERM, and serves on for a moment so that the run can stop in good order."""
    cannot_vote: bool = False
    """It has a seat, and its member of etcd ends as often as it is started."""
    cut_from: tuple[int, ...] = ()
    """If it is a seed, the lives of the holders that it can only try by way of others."""


def _waits(ranks: Iterable[RankReport]) -> list[Wait]:
    return [wait for rank in ranks for wait in rank.waits]


def omit_repeated_shards(ranks: Iterable[RankReport]) -> None:
    """On a dense schedule, all of a machine's ranks wait for the same hundreds."""
    for wait, before in pairwise(reversed(_waits(ranks))):
        if wait.shards == before.shards:
            wait.shards, wait.same_shards = [], True


def restore_repeated_shards(ranks: Iterable[RankReport]) -> None:
    for before, wait in pairwise(_waits(ranks)):
        if wait.same_shards:
            wait.shards = before.shards


def merge_wait_edges(wait_edges: list[WaitEdge]) -> list[WaitEdge]:
    """So that a long list of ranks is looked into only once.

    At a start, every shard waits for every absent rank. On a dense schedule, every rank waits for
    every shard.
    """
    by_blockers: dict[tuple[object, ...], WaitEdge] = {}
    for edge in wait_edges:
        call = edge.coupling, edge.call, edge.time, edge.overdue, edge.after_cut
        if (first := by_blockers.setdefault((call, *edge.blockers), edge)) is not edge:
            first.waiters += edge.waiters
    by_waiters: dict[tuple[object, ...], WaitEdge] = {}
    for (alike, *blockers), edge in by_blockers.items():
        edge.waiters.sort()
        if (first := by_waiters.setdefault((alike, not blockers, *edge.waiters), edge)) is not edge:
            first.blockers += edge.blockers
    return list(by_waiters.values())


def order_of_blame(report: RankReport | None) -> tuple[int, float]:
    """Among producers that have yet to put: first one that is gone, and last one that waits."""
    if not (report and report.joined) or report.closed:
        return 1, 0.0
    if report.away != 0:
        return 0, -(report.away or 0.0)
    return (3, 0.0) if report.wait else (2, -report.idle)


def thin_wait_edges(
    wait_edges: list[WaitEdge], ranks: list[RankReport], producers: Mapping[str, str]
) -> list[WaitEdge]:
    """Bounds one shard's edges, by leaving each get only the blocker that is most to blame.

    On a large dense schedule, each of thousands of gets waits for another set of the shard's ranks.
    `producers` are by coupling.
    """
    if sum(edge.awaits_puts for edge in wait_edges) <= MOST_EDGES:
        return wait_edges
    reports = {(each.component, each.rank): each for each in ranks}

    @cache
    def order(coupling: str, rank: int) -> tuple[tuple[int, float], int]:
        return order_of_blame(reports.get((producers.get(coupling, ""), rank))), rank

    for edge in wait_edges:
        if edge.awaits_puts:
            edge.blockers = [min(edge.blockers, key=partial(order, edge.coupling))]
    return merge_wait_edges(wait_edges)
