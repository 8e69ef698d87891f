"""Refuses a rank that may have read a step which an unclean end has taken.

Its producer would put that step again, perhaps with other values. The verdict follows from two
records that are on disk before anyone is served: the rank's horizon, and its sources' losses.
So it is the same in every later job, until a rewind or `lost_reads = "accept"` changes one of them.
"""

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.cursors import CursorReporter
from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m
from gridlink.wire.horizons import ACCEPT_LOSSES, LostFrom, gets_name
from gridlink.wire.report import Failure


class LostReads:
    def __init__(self, epoch: ShardEpoch, coupling: Coupling, cursors: CursorReporter) -> None:
        self._epoch, self._coupling, self._cursors = epoch, coupling, cursors
        self._losses: dict[str, dict[int, list[LostFrom]]] = {}
        """By producer shard and consumer rank."""

    def hear(self, reply: m.SubscribeCursorsReply) -> None:
        """A shard of an earlier generation may yet lose puts before it enters this one."""
        if reply.generation >= self._epoch.state.generation:
            self._losses[reply.origin] = reply.losses

    def unheard(self, rank: int) -> list[str]:
        """The producer shards that must answer before the rank may read."""
        return [shard for shard in self._sources(rank) if shard not in self._losses]

    def refusal(self, rank: int) -> Failure | None:
        coupling, horizons = self._coupling, self._epoch.state.horizons
        if not (sources := self._sources(rank)):
            return None
        heard = (self._losses.get(shard, {}) for shard in sources)
        losses = [loss for each in heard for loss in each.get(rank, ())]
        if (lost := horizons.first_lost(self._name(rank), coupling, losses)) is None:
            return None
        (put, _, source), reader = lost, coupling.consumer
        text = (
            f"a power cut, or the loss of two brokers, took {coupling.producer} rank {source}'s "
            f"puts from t={put} on, and {reader} rank {rank} may have read them. Their replay may "
            f"have other values. Stop the run, and go back to t={put} or earlier with `gridlink "
            f"rewind`. Or, to keep what it has read and go on, give {reader} {ACCEPT_LOSSES}."
        )
        return Failure("DataLost", text, coupling.producer, source, put)

    def _sources(self, rank: int) -> list[str]:
        """The shards whose losses count. None do if the rank accepts them, or has read since."""
        state = self._epoch.state
        if not state.horizons.may_be_refused(self._name(rank), state.generation):
            return []
        accepts = self._cursors.members[rank].lost_reads == "accept"
        is_exempt = accepts or self._epoch.view.is_guest(self._coupling.consumer)
        return [] if is_exempt else self._cursors.sources_of(rank)

    def _name(self, rank: int) -> str:
        return gets_name(self._coupling.consumer, rank, self._coupling.name)
