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
    patience = 0.25

    def __init__(
        self, session: Session, inbox: SharedMemory, place: m.BoardPlace, every: Period, word: int
    ) -> None:
        assert session.segment is not None
        self._session, self.inbox, self._every = session, inbox, every
        self.segment, self._word = session.segment, word
        """Once this attachment's word is closed, the board's place may hold another input's."""
        self.place, self.words = place, board_words(inbox, place)
        self._tag_at = self._tag = 0

    def await_rows(self, time: int, until: float) -> list[Buffer] | None:
        session, segment, words, every = self._session, self.segment, self.words, self._every
        read = time // every if type(every) is int else ordinal(every, time)
        line = read % self.place.lines * self.place.width
        at, poller = line + self.place.tag, session.poller
        while segment is session.segment and segment.words[self._word] >= 0:
            tag = words[at]
            if words[line] != time:
                break
            if tag & STATE == READY:
                self._tag_at, self._tag = at, tag
                try:
                    return self.inbox.views(words, line, self.place.bundles)
                except (OSError, ValueError):
                    break
            if tag & STATE != PENDING or (left := until - poller.now()) <= 0:
                break
            if poller.backlogs or (session.calls and session.must_listen()):
                poller.wait(min(left, _GLANCE))
            else:
                poller.sleep_on(words, at, tag, left)
        return None

    def is_intact(self) -> bool:
        segment = self.segment
        return (
            self.words[self._tag_at] == self._tag
            and segment is self._session.segment
            and segment.words[self._word] >= 0
        )

    def passed(self, time: int) -> None:
        pass
