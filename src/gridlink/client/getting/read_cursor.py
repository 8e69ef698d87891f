"""How far a rank has read one input, and how its holders come to know that.

A get may return without an answer only if both holders have the cursor of the read before. Each get
sends its cursor as it ends, since the model may then compute for hours, or die with its machine.
"""

from typing import Any

from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.session import Session
from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m
from gridlink.wire.segment import RETURNED

ReadReceipt = tuple[Any, int, int]
"""The words, the place and the value by which a get says that it returns."""


class ReadCursor:
    def __init__(self, session: Session, coupling: Coupling, word: int) -> None:
        self._session, self.word = session, word
        self.name, self._every = coupling.name, coupling.input.every
        self.next: int | None = None
        """This life's next read, once it has made one."""
        self.carrier: PendingCall[Any] | None = None
        """The call of this attachment that tells the holders of `next`."""
        self.receipt: ReadReceipt = [0], 0, 0
        self._taken_back: int | None = None
        self._unseen = False
        """Whether the holders cannot see that receipt, and have yet to be told of it."""
        session.on_attach.append(self._attached)

    def is_saved(self) -> bool:
        carrier, session = self.carrier, self._session
        return (
            carrier is not None
            and carrier.reply is not None
            and carrier.attachment == session.attachment
            and session.segment is not None
        )

    def note(self, time: int) -> bool:
        """Note the read in shared memory, if there is any. False if the rank's word is closed."""
        segment, unread = self._session.segment, time + self._every
        if segment is None:
            self.receipt, self._unseen = ([0], 0, unread), True
        elif segment.note_read(self.word, unread):
            self.receipt, self._unseen = (segment.words, self.word + RETURNED, unread), False
        else:
            return False
        return True

    def tell_receipt(self) -> None:
        if self._unseen and self.next is not None and self._has_returned():
            self.tell(self.next)
            self._unseen = False

    def _has_returned(self) -> bool:
        """Whether the get before `next` has."""
        words, at, unread = self.receipt
        return unread != self.next or bool(words[at] >= unread)

    def passed(self, time: int) -> None:
        """The read is made."""
        self.next, self.carrier = time + self._every, None
        self.send()

    def send(self) -> None:
        if self.carrier is None and self.next is not None and self._session.attached:
            self.carrier = self.tell(self.next, notes=self._session.segment is not None)

    def tell(self, unread: int, notes: bool = False) -> PendingCall[m.Okay]:
        told = m.ReadDone(self.name, unread, notes, sure=self._has_returned())
        return self._session.submit(told, m.Okay)

    def tell_early(self, unread: int) -> None:
        self._session.submit(m.ReadDone(self.name, unread, False, early=True), m.Okay)

    def skip_to(self, unread: int) -> None:
        """No producer is to wait for reads that cannot be made."""
        if self.next is not None:
            self.next, self.carrier = unread, None
        self._session.submit(m.ReadDone(self.name, unread, False, skips=True), m.Okay)

    def take_back(self, time: int) -> None:
        """Its get was broken off. The holders still keep the read."""
        self._taken_back = time
        if self.next is not None and self.next > time:
            if self.carrier:  # The next attachment would repeat it, after the taking back.
                self._session.calls.pop(self.carrier.message.ticket, None)
            self.next, self.carrier = time, None

    def tell_taken_back(self, sure: bool = False) -> None:
        """It is `sure` if no earlier life has got that read either."""
        if (time := self._taken_back) is not None and self.next in (None, time):
            told = m.ReadDone(self.name, time, False, takes_back=True, sure=sure)
            self._session.submit(told, m.Okay)

    def _attached(self) -> None:
        self.tell_taken_back()
        self.carrier, self._unseen = None, not self._has_returned()
        self.send()
