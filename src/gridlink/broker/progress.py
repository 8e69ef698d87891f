"""How far each rank of a consumer shard has read one input.

A put asks for its rank's next reads in advance, so a get that follows it sends nothing: it only
sets a word in the rank's segment. The ledger then knows that the read may have been made, and the
tail, from the word, whether it was. If the tail is lost too, a new life may begin on either side.
"""

from typing import NamedTuple

from gridlink.broker.ledger import Cursor, Ledger, Member
from gridlink.config.coupling import Coupling
from gridlink.wire.messages import ANY
from gridlink.wire.segment import Segment


class _Advance(NamedTuple):
    time: int
    segment: Segment
    word: int


class Progress:
    def __init__(self, ledger: Ledger, coupling: Coupling) -> None:
        self._ledger, self._coupling = ledger, coupling
        self._advances: dict[int, _Advance] = {}

    @property
    def members(self) -> dict[int, Member]:
        return self._ledger.members[self._coupling.consumer]

    def asked_in_advance(self, rank: int, time: int, segment: Segment | None, word: int) -> None:
        if segment:
            self._advances[rank] = _Advance(time, segment, word)

    def forget_closed(self) -> None:
        members = self.members
        self._advances = {r: asked for r, asked in self._advances.items() if not members[r].closed}

    def unread(self) -> dict[int, int]:
        """For each rank, the first read for which its producers wait.

        A cursor that a power cut set back moves only with the input's next get. Until then it is
        taken to be where the rank's other calls are, or a put held for it could starve them.
        """
        coupling, unread = self._coupling, {}
        for rank, member in self.members.items():
            cursor = member.cursors[coupling.name]
            unread[rank] = self._known(rank, cursor)
            if cursor.reach == ANY and member.time is not None:
                unread[rank] = max(unread[rank], coupling.round_up(member.time))
        return unread

    def _known(self, rank: int, cursor: Cursor) -> int:
        asked = self._advances.get(rank)
        return max(cursor.unread, asked.segment.words[asked.word]) if asked else cursor.unread

    def restart(self, rank: int) -> tuple[int, int, int]:
        """For a new life: the oldest read kept, the first unread, and the last it may begin at."""
        cursor = self.members[rank].cursors[self._coupling.name]
        unread, asked = self._known(rank, cursor), self._advances.get(rank)
        watched = asked is not None and asked.time == cursor.advance
        return max(cursor.kept, unread - cursor.every), unread, max(unread, reach(cursor, watched))


def reach(cursor: Cursor, watched: bool = False) -> int:
    """The last read at which a new life may begin.

    Unless the rank's word is `watched`, a read that it asked for in advance may have been made.
    """
    past_advance = cursor.advance + cursor.every if cursor.advance and not watched else 0
    return max(cursor.reach, cursor.unread, past_advance)
