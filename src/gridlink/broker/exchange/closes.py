"""Which of a shard's closed ranks have ended their streams, at its near holder.

A close belongs to one life. A model may close as it crashes, or on the signal by which its
supervisor restarts it, and its readers must then wait for the next life.

A rank may also join again at any time. So a get raises `EndOfStream` only by an answer that was
asked for after it began.
"""

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.epoch_check import EpochCheck
from gridlink.broker.state.rank_state import RankState
from gridlink.broker.state.shard_state import ShardState
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.records import Supervision

Rank = tuple[str, int]


def _supervision(view: ClusterMetadata, component: str) -> Supervision | None:
    record = view.components.get(component)
    return record.supervised(view.run) if record else None


def _last_supervised_job(view: ClusterMetadata) -> int:
    """The generation in which it began, or 0 if there has been none since the last fence."""
    said = (_supervision(view, component) for component in view.spec.components)
    return max((supervision.job for supervision in said if supervision), default=0)


def is_void(view: ClusterMetadata, component: str, rank: int, member: RankState) -> bool:
    """Whether the rank has closed, and another life is on its way."""
    if not member.closed or component not in view.spec.components:
        return False
    if not (supervision := _supervision(view, component)):
        return member.generation < _last_supervised_job(view)
    return view.was_replaced(component, rank, member.life) or member.generation < supervision.job


def _is_meant(view: ClusterMetadata, component: str, rank: int, member: RankState) -> bool:
    """Whether no supervisor may yet void this close. After a cold start, one may begin a job."""
    if _supervision(view, component):
        return view.has_exited(component, rank, member.life)
    is_old = member.generation < view.run.generation and component in view.spec.components
    return not (is_old and _last_supervised_job(view))


def forget_closes(view: ClusterMetadata, state: ShardState) -> None:
    """After a cold start. With no supervisor, nobody would say that another job has begun."""
    for component, _, member in () if _last_supervised_job(view) else state.everyone():
        if member.closed and component in view.spec.components:
            member.end_job()
            member.generation = 0  # It has not died, but is yet to join.


class Closes:
    def __init__(self, epoch: ShardEpoch) -> None:
        self._epoch = epoch
        self.check = EpochCheck(epoch)
        """Such an answer waits for this."""
        self.ended: set[Rank] = set()
        """The ranks whose readers are told that their streams have ended."""
        self.pending: dict[tuple[str, int, int], float] = {}
        """By rank and life: since when its process has been expected to exit."""

    def review(self) -> bool:
        """True if anything has changed. A process that lives on for `lost` has meant its close."""
        view, now, since = self._epoch.view, self._epoch.env.now(), self.pending
        before, self.ended, self.pending = self.ended, set(), {}
        for component, rank, member in self._epoch.state.everyone():
            if not member.closed or is_void(view, component, rank, member):
                continue
            doubtful = member.unwinding or member.generation < view.run.generation
            if doubtful and not _is_meant(view, component, rank, member):
                life = component, rank, member.life
                self.pending[life] = since.get(life, now)
                if now - self.pending[life] < view.spec.lost:
                    continue
            member.unwinding = False
            self.ended.add((component, rank))
        return self.ended != before
