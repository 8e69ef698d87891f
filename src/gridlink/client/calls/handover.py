"""The last stretch of a get, from the commit of its read to its return.

The handlers that a get has held back run there, and one may raise or close the link. The holders
have then heard of a read that the model never got, so it has to be taken back.
"""

from threading import get_ident

from gridlink.client.frame import Frame
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.errors import UsageError


class Handover:
    broken_off = False
    time: int
    receipt: ReadReceipt

    def begin(self, cursors: list[ReadCursor], under_way: dict["Handover", int]) -> None:
        """It is then listed, with its thread, until it is complete or has been taken back."""
        self._cursors, self._under_way, self.broken_off = cursors, under_way, False
        under_way[self] = get_ident()

    def complete(self, frame: Frame) -> Frame:
        """Write the receipt. This calls nothing, so no handler runs until the get has returned."""
        if self.broken_off:
            raise UsageError("A signal's handler has closed the link, so this read is unread.")
        words, at, unread = self.receipt
        if words[at] < unread:  # Another thread's later get may have returned first.
            words[at] = unread
        del self._under_way[self]
        return frame

    def take_back(self) -> None:
        self.broken_off = True
        for cursor in self._cursors:
            cursor.take_back(self.time)
        del self._under_way[self]
