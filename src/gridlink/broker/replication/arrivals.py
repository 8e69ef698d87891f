"""Hears by shared memory whose rows have come, so that a native get sends no `SecureRead`.

A rank writes the read into its `ARRIVED` word, and sleeps on its `SECURED` word. One batch of an
input's reads is under way at a time, and the reads that come meanwhile make the next.
"""

from collections.abc import Callable

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.sessions import RankSession
from gridlink.wire import messages as m
from gridlink.wire.courier.watches import ReadWatch
from gridlink.wire.segment import ARRIVED, SECURED, Segment

Reads = dict[RankSession, int]
"""The time of one read for each of some ranks."""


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
        self._timer = epoch.timer(self._take)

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
        reads, limits = {}, []
        for session, segment in segments.items():
            arrived, secured = segment.arrival(word)
            limits.append(secured + 1)
            if arrived > m.ANY:  # Its memory is spoilt.
                del segments[session]
                return self._unwatch()
            if arrived > secured:
                reads[session] = arrived - 1
        if reads:  # No rank need ring while a batch is under way.
            self._is_busy, limits = True, [m.ANY] * len(limits)
        self._watch.arm(m.ANY, limits)
        if reads:
            self._secure(reads, self._end_batch)

    def _end_batch(self) -> None:
        self._is_busy = False
        self._timer.set()
