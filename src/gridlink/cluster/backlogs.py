"""Holds back the move of a shard that works, until its next holder has most of its backlog.

Puts wait while an epoch's holders copy what one lacks. For a drain, a slow holder or a return home,
that need only be the last few steps.
"""

import logging
from dataclasses import dataclass

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.wire import messages as m
from gridlink.wire.records import Placement

log = logging.getLogger(__name__)

LARGE = 128 << 20
"""The bytes that a source must hold, for all its shards, for that to be worth the delay."""
PATIENCE = 30.0
"""Seconds after which the shard moves anyway."""


@dataclass
class _Copy:
    epoch: int
    since: int
    receiver: Broker
    done: bool = False


class Backlogs:
    def __init__(self, brokers: Membership) -> None:
        self._brokers = brokers
        self._copies: dict[str, _Copy] = {}
        self._wanted: set[str] = set()

    def delay(self, old: Placement, new: Placement) -> bool:
        """Whether this move is to wait. It begins the copy, if that has not begun."""
        brokers = self._brokers
        newcomers = [holder for holder in new.holders if holder not in old.holders]
        if not (new.source and len(newcomers) == 1 and self._works(old, new)):
            return False
        health = brokers.by_name[new.source.name].health
        if max(health.memory_bytes, health.disk_bytes) < LARGE:
            return False
        copy, receiver = self._copies.get(old.shard), brokers.by_name[newcomers[0].name]
        if copy is None or (copy.epoch, copy.receiver) != (old.epoch, receiver):
            since = copy.since if copy and copy.epoch == old.epoch else brokers.ticks
            self._cancel(old.shard)
            copy = self._copies[old.shard] = _Copy(old.epoch, since, receiver)
            log.info("shard %s is copied to %s ahead of its move", old.shard, receiver.holder.name)
            receiver.peer.send(m.CopyAhead(old.shard, old.epoch, new.source))
        if copy.done or (brokers.ticks - copy.since) * TICK >= PATIENCE:
            del self._copies[old.shard]
            return False
        self._wanted.add(old.shard)
        return True

    def end_review(self) -> None:
        """Cancel the copies whose moves it has not proposed again."""
        for shard in [shard for shard in self._copies if shard not in self._wanted]:
            self._cancel(shard)
        self._wanted = set()

    def copied(self, broker: Broker, copied: m.CopiedAhead) -> None:
        copy = self._copies.get(copied.shard)
        if copy and copy.epoch == copied.epoch and copy.receiver is broker:
            copy.done = self._brokers.changed = True

    def _cancel(self, shard: str) -> None:
        if copy := self._copies.pop(shard, None):
            copy.receiver.peer.send(m.CancelCopy(shard))

    def _works(self, old: Placement, new: Placement) -> bool:
        brokers = self._brokers
        if not (old.active and old.generation == new.generation and brokers.serve(old.holders)):
            return False
        return not any(brokers.by_name[holder.name].health.disk_error for holder in old.holders)
