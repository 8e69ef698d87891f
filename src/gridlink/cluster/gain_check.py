"""Refuses a job whose gain of `vectors` or `extensive` would give one read two meanings.

Where machines share no folder, no launcher sees all of a consumer's cursors. So the coordinator
looks at the disks that the shards would start from, before it starts any. A refused job thus
changes no shard, and the gain can be taken back.
"""

import logging
from collections.abc import Callable

from gridlink.cluster.membership import Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.placement import Placer
from gridlink.config.coupling import Coupling
from gridlink.config.cuts import own_program
from gridlink.wire import messages as m

log = logging.getLogger(__name__)


class GainCheck:
    def __init__(
        self, view: ClusterMetadata, brokers: Membership, suspend: Callable[[], None]
    ) -> None:
        """`suspend` makes known whom the shards wait for."""
        self._view, self._brokers, self._suspend = view, brokers, suspend
        self._begun, self._refusal = False, ""
        self._told: set[str] = set()

    def holds_the_job(self, waited: bool) -> bool:
        """`waited` is as `Placer` has it."""
        view, brokers = self._view, self._brokers
        self._begun |= any(p.complete_in == view.run.generation for p in view.placements.values())
        if self._begun:
            return False
        placer, is_open = Placer(view, brokers, waited), False
        keys = {key for b in brokers.live() for gains in b.gains.values() for key in gains}
        for key in sorted(keys & view.couplings.keys()):
            unread = self._unread(view.couplings[key], placer)
            is_open |= unread is None
            if unread and len(unread) > 1 and not self._refusal:
                self._refusal = _refusal(view.couplings[key], min(unread))
                log.error("the job is refused: %s", self._refusal)
        if self._refusal:
            self._send_away()
        elif is_open:
            self._suspend()
        return is_open or bool(self._refusal)

    def _unread(self, coupling: Coupling, placer: Placer) -> set[int] | None:
        """The reads that the ranks are at, as far as that matters. None while a disk is awaited.

        Ranks with checkpoints all go back to one, and the archiver keeps a file's meaning itself.
        """
        view, unread, is_open = self._view, set[int](), False
        record, spec = view.components[coupling.consumer], view.specs[coupling.consumer]
        archives = record.archives or own_program(spec) == "archive"
        if spec.ranks == 1 or spec.checkpoint_every or archives:
            return unread
        for shard in record.shards:
            sources = placer.disks_to_start_from(view.placements[shard])
            is_open |= sources is None
            for broker in sources or ():
                gain = broker.gains.get(shard, {}).get(coupling.key)
                if gain is None:
                    return set()
                unread.update(gain.unread)
        return None if is_open else unread

    def _send_away(self) -> None:
        """The seeds go last, since no broker can be told without them."""
        brokers = self._brokers

        def is_seed(broker: Broker) -> bool:
            return brokers.known[broker.holder.name].card.seed

        awaited = any(brokers.missing(name) for name in brokers.known.keys() - self._told)
        is_over = brokers.overdue(self._view.spec.lost) or (
            not awaited and all(map(is_seed, brokers.live()))
        )
        for broker in brokers.live():
            if is_over or not is_seed(broker):
                self._told.add(broker.holder.name)
                broker.peer.send(m.Shutdown(refusal=self._refusal))


def _refusal(coupling: Coupling, read: int) -> str:
    return (
        f"{coupling.key} has other `vectors` or `extensive` than before, and only some ranks of "
        f"{coupling.consumer} have made the read at t={read}. Nothing is lost. Undo every edit of "
        "those keys, and make it again after a job in which all ranks have made the same reads."
    )
