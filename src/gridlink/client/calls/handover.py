"""The last stretch of a get, from the commit of its read to its return.

The handlers that a get has held back run there, and one may raise or close the link. The holders
have then heard of a read that the model never got, so it has to be taken back.
"""

from threading import get_ident
from typing import Protocol

from gridlink.client.frame import Frame
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.errors import UsageError


class Reads(Protocol):
    cursors: list[ReadCursor]

    def commit(self, time: int) -> ReadReceipt: ...


class Handover:
    broken_off = False

    def commit(self, reads: Reads, time: int, under_way: dict["Handover", int]) -> None:
        """It is then listed, with its thread, until it is complete or has been taken back."""
        self._reads, self._time, self._under_way = reads, time, under_way
        under_way[self] = get_ident()
        self._receipt = reads.commit(time)

    def complete(self, frame: Frame) -> Frame:
        """This calls nothing, so Python runs no handler from here until the get has returned."""
        if self.broken_off:
            raise UsageError("A signal's handler has closed the link, so this read is unread.")
        words, at, unread = self._receipt
        if words[at] < unread:  # Another thread's later get may have returned first.
            words[at] = unread
        del self._under_way[self]
        return frame

    def take_back(self) -> None:
        self.broken_off = True
        for cursor in self._reads.cursors:
            cursor.take_back(self._time)
        del self._under_way[self]
