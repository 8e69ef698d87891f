"""Holds back the move of a shard off a bad disk, until the next holder's disk has been tried.

All brokers may share one file system, and an idle one does not notice that it is stalled or full.
Calls wait out a stall where their shard is, but a move cannot end without a write.
"""

from gridlink.cluster.membership import Broker, Membership, is_full
from gridlink.wire import messages as m
from gridlink.wire.records import Holder, Placement

_Test = tuple[str, int, Broker]
"""The shard, its epoch, and the broker that is to hold it next."""


class DiskTests:
    def __init__(self, brokers: Membership) -> None:
        self._brokers = brokers
        self._answered: dict[_Test, bool] = {}
        self._wanted: set[_Test] = set()

    def delay(self, old: Placement, new: Placement) -> bool:
        """Whether this move is to wait. A broker whose test hangs soon reports its disk as bad."""
        newcomers = [holder for holder in new.holders if holder not in old.holders]
        if len(newcomers) != 1 or not self._only_leaves_a_disk(old, new):
            return False
        receiver = self._brokers.by_name[newcomers[0].name]
        self._wanted.add(test := (old.shard, old.epoch, receiver))
        if test not in self._answered:
            self._answered[test] = False
            receiver.peer.send(m.TestDisk(old.shard, old.epoch))
        return not self._answered[test]

    def end_review(self) -> None:
        """Forget the tests whose moves it has not proposed again."""
        self._answered = {test: self._answered[test] for test in self._wanted}
        self._wanted = set()

    def tested(self, broker: Broker, reply: m.TestDiskReply) -> None:
        if (test := (reply.shard, reply.epoch, broker)) in self._answered:
            broker.health = reply.health
            self._answered[test] = self._brokers.changed = True

    def _only_leaves_a_disk(self, old: Placement, new: Placement) -> bool:
        works = old.active and old.generation == new.generation and self._brokers.serve(old.holders)
        return works and any(map(self._is_suspect, old.holders))

    def _is_suspect(self, holder: Holder) -> bool:
        health = self._brokers.by_name[holder.name].health
        return bool(health.disk_error) or is_full(health) or holder.name in self._brokers.slow
