"""Whether the producer ranks of a broker's shards keep putting, each at its usual rate.

While all of a run's do, no wait can end at a dead rank, a stalled one or a cycle. So the
coordinator of a large run need not survey it, however long a daily reader waits.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from gridlink.broker.replication.replica import Replica
from gridlink.broker.sessions import RankSession
from gridlink.broker.subscriptions import Subscriptions
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.report import Pace, ProgressSummary

_SLACK = 2.0
"""Ranks are looked at only once a second."""
_LONGEST = 60.0
_HELD = 1.0
_SECONDS_A_SHARD = 0.01
"""Until its rate is known, a rank has longer in a larger run, where a survey costs more."""


@dataclass(slots=True)
class _Rhythm:
    progress: int
    since: float
    gaps: tuple[float, float] = (0.0, 0.0)
    """Between its last puts. The shorter one counts, since one may have been a long pause."""


class StallDetector:
    def __init__(self, view: ClusterMetadata, subscriptions: Subscriptions) -> None:
        self._view, self._subscriptions = view, subscriptions
        self._rhythms: dict[tuple[str, int], _Rhythm] = {}

    def look(self, replicas: Iterable[Replica], now: float) -> Pace:
        before, self._rhythms = self._rhythms, {}
        overdue = False
        for replica in replicas:
            if replica.role is None:
                continue
            for component, rank, member in replica.role.epoch.state.everyone():
                if member.closed or not member.streams:
                    continue
                progress = sum(stream.next for stream in member.streams.values())
                rhythm = before.get((component, rank)) or _Rhythm(progress, now)
                if progress != rhythm.progress:
                    rhythm = _Rhythm(progress, now, (rhythm.gaps[1], now - rhythm.since))
                self._rhythms[component, rank] = rhythm
                session = replica.sessions.by_rank.get((component, rank))
                overdue |= _troubled(session, now) or now - rhythm.since > self._allowance(rhythm)
        return "overdue" if overdue else "steady" if self._rhythms else "none"

    def _allowance(self, rhythm: _Rhythm) -> float:
        usual = max(2 * min(rhythm.gaps), _SECONDS_A_SHARD * self._subscriptions.run_shards)
        return min(usual + _SLACK, _LONGEST, self._view.spec.stalled / 3)


def _troubled(session: RankSession | None, now: float) -> bool:
    """Its process is gone, or a consumer holds it back, which is to be logged at any rate."""
    if session is None or session.ended is not None:
        return True
    waiting = session.waiting
    return waiting is not None and waiting.call == "put" and now - waiting.since > _HELD


def progress_of(replicas: Iterable[Replica]) -> ProgressSummary:
    """How far the ranks of the broker's shards have come, in a few bytes for its heartbeat."""
    running, unput = [], []
    for replica in replicas:
        if replica.role is None:
            continue
        for component, rank, member in replica.role.epoch.state.everyone():
            unput += [(f"{component}.{name}", each.next) for name, each in member.streams.items()]
            session = replica.sessions.by_rank.get((component, rank))
            if session and session.ended is None and not member.closed:
                running.append(component)
    return ProgressSummary.of(running, unput)
