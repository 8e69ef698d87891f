"""Hears by shared memory whose rows have come, so that a native get sends no `SecureRead`.

A rank writes the read into its `ARRIVED` word, and sleeps on its `SECURED` word. One batch of an
input's reads is under way at a time, and the reads that come meanwhile make the next. Where reads
follow each other quickly, a batch also waits briefly for the shard's other ranks. That saves most
of the writes (journal/the-default-reader.md).
"""

from collections.abc import Callable
from math import inf

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.sessions import RankSession
from gridlink.wire import messages as m
from gridlink.wire.courier.watches import ReadWatch
from gridlink.wire.segment import ARRIVED, SECURED, Segment

Reads = dict[RankSession, int]
"""The time of one read for each of some ranks."""
GATHERING = 0.04
"""The most seconds for which a batch waits for other ranks."""
_QUICK = 0.25
"""It waits only if the last batch began within so many seconds."""
_LONGEST_REST = 10.0


class Gathering:
    """Decides for how long an input's next batch waits.

    One rank may be idle, or may come only once another's get has returned. So after a wait in vain,
    no batch waits for as long again as all waits have been in vain. A slow spell, such as a run's
    first steps, then causes only a short rest.
    """

    def __init__(self) -> None:
        self._last_batch = self._rests_until = -inf
        self._in_vain_since = inf
        self._until: float | None = None

    def seconds_left(self, now: float, is_whole: bool) -> float:
        """0 if the batch is to begin. It is whole if every rank has come to its read."""
        if self._until is None:
            if not is_whole and self._rests_until <= now < self._last_batch + _QUICK:
                self._until = now + GATHERING
                return GATHERING
        elif is_whole:
            self._in_vain_since = inf
        elif (left := self._until - now) > 1e-6:
            return left
        else:
            self._in_vain_since = min(self._in_vain_since, now)
            self._rests_until = now + min(now - self._in_vain_since, _LONGEST_REST)
        self._last_batch, self._until = now, None
        return 0.0

    def end(self) -> None:
        """No read is waiting."""
        self._until = None


class Arrivals:
    """For one input."""

    def __init__(
        self, epoch: ShardEpoch, word: int, secure: Callable[[Reads, Callable[[], None]], None]
    ) -> None:
        """`secure` calls back once it has."""
        self._epoch, self._word, self._secure = epoch, word, secure
        self._segments: dict[RankSession, Segment] = {}
        self._watch: ReadWatch | None = None
        self._is_busy = False
        self._timer, self._overdue = epoch.timer(self._take), epoch.timer(self._take)
        self._gathering = Gathering()

    def secured(self, session: RankSession, time: int) -> None:
        """Tell the rank so. Its first such word also says that near watches it."""
        if (segment := session.segment) is None or self._timer.cancelled:
            return
        if session not in self._segments:  # If it has ended, the next tick drops it.
            self._segments[session] = segment
            self._unwatch()
        segment.secure(self._word, time)

    def forget_ended(self) -> None:
        """So that their segments can go."""
        attached = self._epoch.sessions.by_peer
        for session in [each for each in self._segments if attached.get(each.peer) is not each]:
            del self._segments[session]
            self._unwatch()

    def end(self) -> None:
        """The ranks' words are closed. Those who sleep wake to find that."""
        self._timer.cancel()
        self._unwatch()
        for segment in self._segments.values():
            segment.words.wake(self._word + SECURED)
        self._segments = {}

    def _unwatch(self) -> None:
        if self._watch:
            self._watch.end()
        self._watch = None
        self._timer.set()

    def _take(self) -> None:
        if self._is_busy or not self._segments:
            return
        word, segments = self._word, self._segments
        if self._watch is None:
            courier = self._epoch.env.courier
            self._watch = ReadWatch(courier, [*segments.values()], word + ARRIVED, self._timer.set)
        reads, limits, least = {}, [], m.ANY
        for session, segment in segments.items():
            arrived, secured = segment.arrival(word)
            limits.append(secured + 1)
            least = min(least, max(arrived, secured))
            if arrived > m.ANY:  # Its memory is spoilt.
                del segments[session]
                return self._unwatch()
            if arrived > secured:
                reads[session] = arrived - 1
        if not reads:
            self._gathering.end()
            return self._watch.arm(m.ANY, limits)
        time, no_limits = min(reads.values()), [m.ANY] * len(limits)
        if left := self._gathering.seconds_left(self._epoch.env.now(), is_whole=least > time):
            self._overdue.set(left)
            return self._watch.arm(time + 1, no_limits)
        self._is_busy = True
        self._watch.arm(m.ANY, no_limits)  # No rank need ring while a batch is under way.
        self._secure(reads, self._end_batch)

    def _end_batch(self) -> None:
        self._is_busy = False
        self._timer.set()
