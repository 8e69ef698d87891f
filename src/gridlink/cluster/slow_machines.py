"""Finds the machines that are slow but alive, so that their far copies move away.

A late put does not say which end is slow, or whether all are. So both holders are tested, just
after two other brokers have set the standard. Only one that fails in successive rounds is named.
Tests cost bandwidth, so there is one inquiry at a time, and each acquittal makes the next rarer.
"""

import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import chain, islice

from gridlink.cluster.busy_shards import BusyShards
from gridlink.cluster.disk_comparison import SLOW_SYNC, DiskComparison
from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m
from gridlink.wire.status import Slowness

log = logging.getLogger(__name__)

TEST_SECONDS = 0.2
_ANSWER_TICKS = 6
_STANDARD_BYTES, _MOST_BYTES = 4 << 20, 32 << 20
_SLOW, _RECOVERED = 5, 3
"""A machine is slow at a fifth of the standard, and has recovered at a third."""
_ROUNDS: dict[Slowness, int] = {"network": 2, "processor": 4}
"""Busy models starve a healthy broker now and then."""
_MOST_DOUBTS = 12
"""Rounds that settle nothing. A starved broker may pass by what its kernel has carried."""
_DISK_LAG = 2.0
_DISK_TEST_BYTES = 2 << 20
_REST, _LONGEST_REST = 15.0, 600.0
"""Before a slow machine is tested again. It doubles each time that the machine is named."""
_FIRST_HALF_LIFE, _HALF_LIFE, _STEP = 4.0, 120.0, 0.2
_TRUCE_TICKS = 10
"""After an acquittal."""
_SHARE = 4
"""If more than one in so many machines are slow, that is the run's usual speed."""


class Bar:
    """How late a put must be, to be worth looking into. It sinks by itself.

    It sinks fast at first, so that one wrong acquittal does not hide a slow machine for minutes.
    """

    def __init__(self, now: Callable[[], float]) -> None:
        self._now, self._height, self._lifted = now, 0.0, now()
        self._half_life = _FIRST_HALF_LIFE

    @property
    def height(self) -> float:
        return float(self._height * 0.5 ** ((self._now() - self._lifted) / self._half_life))

    def lift(self, seconds: float) -> None:
        """One long pause must not hide all that follows it, so the bar rises in steps."""
        height = self.height
        again = height > seconds / 4
        self._half_life = min(2 * self._half_life, _HALF_LIFE) if again else _FIRST_HALF_LIFE
        self._height = min(1.5 * seconds, height + _STEP)
        self._lifted = self._now()


@dataclass
class _Inquiry:
    suspects: list[Broker]
    cause: m.Lagging | None
    """None for a machine that may have recovered."""
    round: int = 0
    doubts: int = 0
    starvation: Counter[Broker] = field(default_factory=Counter)
    """The rounds in which each suspect was starved, less those in which it was not."""
    standard: float = 0.0
    """In bytes a second; 0 while it is being set."""
    asked: list[Broker] = field(default_factory=list)
    asked_at: int = 0
    replies: dict[Broker, m.TestSpeedReply] = field(default_factory=dict)


class SlowMachines:
    def __init__(self, view: ClusterMetadata, brokers: Membership) -> None:
        self._view, self._brokers = view, brokers
        self._bars = {repeated: Bar(lambda: brokers.ticks * TICK) for repeated in (False, True)}
        """Puts that are now and then very late must not hide those that are always rather late."""
        self._lagging: dict[tuple[str, bool], tuple[m.Lagging, int]] = {}
        """With the tick at which each came."""
        self._truce_ends = 0
        self._late_disks: dict[str, int] = {}
        """The brokers that have just told of a late write, in that order, with the ticks."""
        self._inquiry: _Inquiry | None = None
        self._number = 0
        self._judged: dict[str, int] = {}
        """The tick at which each slow machine was last found to be so."""
        self._disk_tests: dict[Broker, int] = {}
        """The tick at which each slow disk was asked to show that it has recovered."""
        self._busy = BusyShards(lambda: brokers.ticks * TICK)
        self._disks = DiskComparison(brokers, self._disk_judged)

    def receive(
        self, broker: Broker, news: m.Lagging | m.DiskLagging | m.TestDiskReply | m.TestSpeedReply
    ) -> None:
        if isinstance(news, m.Lagging):
            is_usual = self._busy.explains(news.shard, news.seconds)
            if news.seconds >= self._bars[news.repeated].height and not is_usual:
                self._lagging[news.shard, news.repeated] = news, self._brokers.ticks
                self._next()
        elif isinstance(news, m.DiskLagging):
            self._disk_lags(broker, news.seconds)
        elif isinstance(news, m.TestDiskReply):
            self._disk_tested(broker, news.seconds)
        else:
            self._tested(broker, news)

    def _tested(self, broker: Broker, reply: m.TestSpeedReply) -> None:
        inquiry = self._inquiry
        if inquiry and reply.number == self._number and broker in inquiry.asked:
            inquiry.replies[broker] = reply
            fast = not inquiry.standard and reply.moved >= _STANDARD_BYTES
            if fast or len(inquiry.replies) == len(inquiry.asked):
                self._advance(inquiry)

    def _disk_lags(self, broker: Broker, seconds: float) -> None:
        """A very late disk is named with no test, unless most lag, as on one file server."""
        name, ticks = broker.holder.name, self._brokers.ticks
        self._late_disks.pop(name, None)
        self._late_disks[name] = ticks
        while (ticks - next(iter(self._late_disks.values()))) * TICK > _DISK_LAG:
            del self._late_disks[next(iter(self._late_disks))]
        if self._brokers.slow.get(name) == "disk":
            self._judged[name] = ticks
        elif self._is_late(seconds) and self._few(len(self._late_disks) - 1):
            self._name(broker, "disk")
        elif name not in self._brokers.slow:
            self._disks.suspect(broker, seconds)

    def _is_late(self, seconds: float) -> bool:
        return seconds >= min(_DISK_LAG, self._view.spec.lost / 4)

    def _disk_tested(self, broker: Broker, seconds: float | None) -> None:
        """A disk that its shards have left is idle, so its silence shows nothing."""
        name, brokers = broker.holder.name, self._brokers
        asked_at = self._disk_tests.pop(broker, None)
        if asked_at is None:
            return self._disks.tested(broker, seconds)
        if brokers.slow.get(name) != "disk":
            return
        if self._is_late((brokers.ticks - asked_at) * TICK):
            self._disk_judged(broker, is_slow=True)
        elif seconds is not None and seconds >= SLOW_SYNC:
            self._disks.suspect(broker, seconds)
        else:
            self._clear(broker)

    def _disk_judged(self, broker: Broker, is_slow: bool) -> None:
        name, brokers = broker.holder.name, self._brokers
        if brokers.slow.get(name) != "disk":
            if is_slow:
                self._name(broker, "disk")
        elif is_slow:
            self._judged[name] = brokers.ticks
            brokers.set_slow(name, "disk")
        else:
            self._clear(broker)

    def tick(self) -> None:
        self._disks.tick()
        self._brokers.busy = self._busy.names()
        inquiry = self._inquiry
        if inquiry is None:
            self._next()
        elif self._brokers.ticks - inquiry.asked_at >= _ANSWER_TICKS:
            self._advance(inquiry)

    def _next(self) -> None:
        brokers = self._brokers
        if self._inquiry or brokers.ticks < self._truce_ends:
            return
        for news, tick in sorted(self._lagging.values(), key=lambda each: -each[0].seconds):
            if self._inquiry:
                break
            del self._lagging[news.shard, news.repeated]
            placement, bar = self._view.serving(news.shard), self._bars[news.repeated]
            if placement and news.seconds >= bar.height and (brokers.ticks - tick) * TICK < 5:
                holders = [brokers.by_name[h.name] for h in placement.holders if brokers.alive(h)]
                explained = any(holder.name in brokers.slow for holder in placement.holders)
                explained |= self._busy.explains(news.shard, news.seconds)  # It may have queued.
                if len(holders) == 2 and not explained:
                    self._begin(_Inquiry(holders, news))
        if self._inquiry is None and self._brokers.slow:
            self._retest()

    def _retest(self) -> None:
        brokers = self._brokers
        for name, slowness in list(brokers.slow.items()):
            rest = min(_REST * 2 ** min(brokers.known[name].spells - 1, 10), _LONGEST_REST)
            rested = (brokers.ticks - self._judged.setdefault(name, brokers.ticks)) * TICK >= rest
            if rested and (broker := brokers.named(name)):
                self._judged[name] = brokers.ticks
                if slowness != "disk":
                    return self._begin(_Inquiry([broker], None))
                self._disk_tests.setdefault(broker, brokers.ticks)
                broker.peer.send(m.TestDisk("", 0, _DISK_TEST_BYTES))

    def _begin(self, inquiry: _Inquiry) -> None:
        """Begin a round, in which others first set the standard."""
        inquiry.round, inquiry.standard = inquiry.round + 1, 0.0
        others = self._others(inquiry, 4)
        self._inquiry = inquiry if others else None
        self._ask(inquiry, others[:2], [*reversed(others), *inquiry.suspects], _STANDARD_BYTES)

    def _others(self, inquiry: _Inquiry, count: int) -> list[Broker]:
        """They take turns, so that no machine pays for every test."""
        live, slow = self._brokers.live(), self._brokers.slow
        at = self._number * count % max(1, len(live))
        ring = chain(live[at:], live[:at])
        others = (b for b in ring if b not in inquiry.suspects and b.holder.name not in slow)
        return list(islice(others, count))

    def _ask(self, inquiry: _Inquiry, asked: list[Broker], echoes: list[Broker], goal: int) -> None:
        self._number += 1
        inquiry.asked, inquiry.asked_at, inquiry.replies = asked, self._brokers.ticks, {}
        for broker in asked:
            addresses = [other.holder.address for other in echoes if other is not broker]
            broker.peer.send(m.TestSpeed(self._number, addresses[:2], goal))

    def _advance(self, inquiry: _Inquiry) -> None:
        if inquiry.standard:
            return self._judge(inquiry)
        inquiry.standard = max(map(_speed, inquiry.replies.values()), default=0)
        if not inquiry.standard:
            return self._acquit(inquiry)
        echoes = [*self._others(inquiry, 2), *inquiry.suspects]
        self._ask(inquiry, inquiry.suspects, echoes, round(_required(inquiry) * TEST_SECONDS))

    def _judge(self, inquiry: _Inquiry) -> None:
        failed: dict[Broker, Slowness] = {}
        for broker in inquiry.suspects:
            reply = inquiry.replies.get(broker)
            inquiry.starvation[broker] += 1 if reply is None or reply.starved else -1
            if reply is None or _speed(reply) < _required(inquiry):
                failed[broker] = "network" if inquiry.starvation[broker] < 0 else "processor"
        live = self._brokers.named
        inquiry.suspects = [b for b in inquiry.suspects if live(b.holder.name) is b]
        if not inquiry.cause:
            self._inquiry = None
            for broker in inquiry.suspects:
                if broker not in failed:
                    self._clear(broker)
            return
        starved = [b for b in inquiry.suspects if b in failed or inquiry.replies[b].starved]
        if starved and failed.keys().isdisjoint(starved) and inquiry.doubts < _MOST_DOUBTS:
            inquiry.suspects, inquiry.round = starved, inquiry.round - 1
            inquiry.doubts += 1
            return self._begin(inquiry)
        inquiry.suspects = [broker for broker in inquiry.suspects if broker in failed]
        if not inquiry.suspects:
            log.info("a put to shard %s was late, but no holder is slow", inquiry.cause.shard)
            return self._acquit(inquiry)
        if any(inquiry.round < _ROUNDS[failed[broker]] for broker in inquiry.suspects):
            return self._begin(inquiry)
        self._inquiry = None
        left = self._busy.take_untested(inquiry.cause.shard, self._brokers.slow)
        if earlier := [*filter(None, map(live, left))]:  # The next late put will find them judged.
            return self._begin(_Inquiry(earlier, None))
        for broker in inquiry.suspects:
            self._blame(broker, failed[broker], inquiry.cause)
        if not any(broker.holder.name in self._brokers.slow for broker in inquiry.suspects):
            self._acquit(inquiry)

    def _blame(self, broker: Broker, slowness: Slowness, cause: m.Lagging) -> None:
        """The holder or the shard. A shard never leaves its own broker, so that shows nothing."""
        name, shard, slow = broker.holder.name, cause.shard, self._brokers.slow
        if name != shard and self._busy.is_to_blame(shard, cause.seconds, name, slow):
            log.warning("shard %s slows each broker that holds it, so it stays on %s", shard, name)
            return
        self._name(broker, slowness)
        if name != shard and name in slow:
            self._busy.note_move(shard, name)

    def _acquit(self, inquiry: _Inquiry) -> None:
        self._inquiry = None
        if cause := inquiry.cause:
            self._truce_ends = self._brokers.ticks + _TRUCE_TICKS
            self._bars[cause.repeated].lift(cause.seconds)

    def _few(self, others: int) -> bool:
        return others < max(1, len(self._brokers.live()) // _SHARE)

    def _name(self, broker: Broker, slowness: Slowness) -> None:
        name, brokers = broker.holder.name, self._brokers
        if name not in brokers.slow and self._few(sum(1 for n in brokers.slow if brokers.named(n))):
            log.warning("broker %s on %s has a slow %s", name, broker.holder.machine, slowness)
            self._judged[name] = brokers.ticks
            brokers.set_slow(name, slowness)

    def _clear(self, broker: Broker) -> None:
        log.info("broker %s is no longer slow", broker.holder.name)
        self._brokers.set_slow(broker.holder.name, "")


def _speed(reply: m.TestSpeedReply) -> float:
    return reply.moved / max(reply.seconds, 1e-6)


def _required(inquiry: _Inquiry) -> float:
    share = _SLOW if inquiry.cause else _RECOVERED
    return min(inquiry.standard / share, _MOST_BYTES / TEST_SECONDS)
