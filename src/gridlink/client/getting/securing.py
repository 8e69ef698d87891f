"""The wait for a disk in each get of a rank whose `lost_reads` is "fail" or "prevent"."""

from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.poll import Poll
from gridlink.client.net.session import Session
from gridlink.wire import messages as m
from gridlink.wire.segment import SECURED


class Securing:
    """A secured read stays so. A get that timed out therefore leaves its call to the next."""

    def __init__(self, session: Session, input: str) -> None:
        self._session, self._input = session, input
        self._time = -1
        self._call: PendingCall[m.Okay] | None = None

    @property
    def is_needed(self) -> bool:
        """A synced shard has each read on its disks already."""
        lost_reads = self._session.lost_reads
        return lost_reads == "prevent" or (lost_reads == "fail" and not self._session.is_synced)

    def is_watched(self, word: int) -> bool:
        """Whether near has secured a read of this attachment, and so looks for the next in it."""
        segment = self._session.segment
        return segment is not None and segment.words[word + SECURED] > 0

    def wait(self, time: int, deadline: float, poll: Poll) -> None:
        """Once the read's rows have come. Raises what a get can."""
        session, call = self._session, self._call
        if call is None or call.failure or time != self._time:
            prevents = session.lost_reads == "prevent"
            call = session.submit(m.SecureRead(self._input, time, prevents), m.Okay)
            self._call, self._time = call, time
        if call.reply is None:
            session.wait_until(call, None, deadline, poll=poll, keeps=True)
