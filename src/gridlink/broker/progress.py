"""How far each rank of a consumer shard has read one input.

A put asks for its rank's next reads in advance, so a get that follows it sends nothing: it only
sets a word in the rank's segment. The ledger then knows that the read may have been made, and the
tail, from the word, whether it was. If the tail is lost too, a new life may begin on either side.
"""

from typing import NamedTuple

from gridlink.broker.ledger import Ledger, Member
from gridlink.config.coupling import Coupling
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
        name = self._coupling.name
        unread = {rank: member.cursors[name].unread for rank, member in self.members.items()}
        for rank, (_, segment, word) in self._advances.items():
            unread[rank] = max(unread[rank], segment.words[word])
        return unread

    def restart(self, rank: int) -> tuple[int, int, int]:
        """For a new life: the oldest read kept, the first unread, and the last it may begin at."""
        cursor = self.members[rank].cursors[self._coupling.name]
        unread, asked = self.unread()[rank], self._advances.get(rank)
        reach = max(cursor.reach, unread)
        if cursor.advance and not (asked and asked.time == cursor.advance):
            reach = max(reach, cursor.advance + cursor.every)
        return max(cursor.kept, unread - cursor.every), unread, reach
