"""The far holder's word that no other life of the rank had joined when a get began.

An answer to an earlier poll says nothing of that, so each get asks anew. A holder that is slower
than the timeout would then starve a poll. So once a late answer has shown that the holder lives, a
get that has its frame waits longer.
"""

from math import inf

from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.poll import Poll
from gridlink.client.net.session import Session
from gridlink.wire import messages as m


class Confirmation:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._call: PendingCall[m.Okay] | None = None
        self._missed: PendingCall[m.Okay] | None = None
        """The first that a frame waited for in vain."""
        self._missed_after = self._patience = 0.0

    def ask(self, input: str, time: int) -> None:
        """As a get begins, so that the answer comes while the rows do."""
        self.ask_by(m.ConfirmLife(input, time))

    def ask_by(self, call: m.ConfirmLife | m.ReadDone) -> None:
        session, last = self._session, self._call
        if last is not None and last is not self._missed:
            session.calls.pop(last.message.ticket, None)
        self._call = session.submit(call, m.Okay)

    def wait(self, began: float, deadline: float, poll: Poll) -> None:
        """Raises what a get can."""
        session, call = self._session, self._call
        assert call is not None
        if (missed := self._missed) and missed.message.ticket not in session.calls:
            self._missed = None
            if missed.reply is not None:
                self._patience, poll.heard = 2 * self._missed_after, True
        deadline = max(deadline, began + self._patience)
        if call.reply is None:
            if self._missed is None and deadline < inf:
                self._missed, self._missed_after = call, deadline - began
            session.poller.wait(0)  # The frame may have taken all of the timeout.
            session.wait_until(call, None, deadline, poll=poll, keeps=True)
        self._missed, self._patience = None, 0.0
        if session.fatal:
            raise session.fatal.error()
