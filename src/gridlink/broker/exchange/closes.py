"""What the closes of a shard's ranks mean, at its near holder.

A close belongs to one life. A model may close as it crashes, or on the signal by which its
supervisor restarts it, and the next life then needs every step that is put meanwhile. So under a
supervisor a close counts for less, until it is known that nobody will start that rank again.

A rank may also join again at any time. So another shard acts on a close only by an answer that it
asked for after its own rank's call began.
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
    return member.life <= supervision.replaced.get(rank, 0) or member.generation < supervision.job


def _is_meant(view: ClusterMetadata, component: str, rank: int, member: RankState) -> bool:
    """Whether no supervisor may yet void this close. After a cold start, one may begin a job."""
    if supervision := _supervision(view, component):
        return supervision.has_exited(rank, member.life, view.run)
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
        self.final: set[Rank] = set()
        """Those of them whose subscriptions a further put may end."""
        self.pending: dict[tuple[str, int, int], float] = {}
        """By rank and life: since when its process has been expected to exit."""

    def review(self) -> bool:
        """True if anything has changed. A process that lives on for `lost` has meant its close."""
        view, now, since = self._epoch.view, self._epoch.env.now(), self.pending
        ended, final, self.pending = set(), set(), {}
        for component, rank, member in self._epoch.state.everyone():
            if not member.closed or is_void(view, component, rank, member):
                continue
            name, life = (component, rank), (component, rank, member.life)
            if (
                _is_meant(view, component, rank, member)
                or (name in self.final and life not in since)
                or now - since.get(life, now) >= view.spec.lost
            ):
                final.add(name)
                member.unwinding = False
            else:
                self.pending[life] = since.get(life, now)
            if name in final or not (member.unwinding or member.generation < view.run.generation):
                ended.add(name)
        changed = (ended, final) != (self.ended, self.final)
        self.ended, self.final = ended, final
        return changed
