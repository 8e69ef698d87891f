"""Reads whose bundles the rank finds on its machine's board. `wire.inbox` has the layout."""

from gridlink.client.net.session import Session
from gridlink.config.times.periods import Period, ordinal
from gridlink.wire import messages as m
from gridlink.wire.body import Buffer
from gridlink.wire.inbox import PENDING, READY, STATE, board_words
from gridlink.wire.shared_memory import SharedMemory

_GLANCE = 0.002
"""How often a rank that has sockets to serve looks at the board."""


class BoardSource:
    trust = 0.25

    def __init__(
        self, session: Session, inbox: SharedMemory, place: m.BoardPlace, every: Period, word: int
    ) -> None:
        self._session, self._inbox, self._place, self._every = session, inbox, place, every
        self._segment, self._word = session.segment, word
        self._words = board_words(inbox, place)
        self._stamp_at = self._stamp = 0

    def await_rows(self, time: int, until: float) -> list[Buffer] | None:
        session, words, place = self._session, self._words, self._place
        if not self._is_up():
            return None
        line = ordinal(self._every, time) % place.lines * place.width
        at, poller = line + place.stamp, session.poller
        while (stamp := words[at]) & STATE == PENDING and words[line] == time:
            left = until - poller.now()
            if left <= 0 or not self._is_up():
                return None
            if session.must_listen():
                poller.wait(min(left, _GLANCE))
            else:
                poller.sleep_on(words, at, stamp, left)
        if stamp & STATE != READY or words[line] != time:
            return None
        self._stamp_at, self._stamp = at, stamp
        try:
            return self._inbox.views(words, line, place.bundles)
        except (OSError, ValueError):
            return None

    def is_intact(self) -> bool:
        """Whether the rows that it last gave have stayed as they were."""
        return self._words[self._stamp_at] == self._stamp and self._is_up()

    def _is_up(self) -> bool:
        """Once this attachment's word is closed, the board's place may hold another input's."""
        segment = self._segment
        return segment is self._session.segment and bool(segment and segment.is_open(self._word))

    def passed(self, time: int) -> None:
        pass
