"""A connection that could not even be begun. It has no socket, since none may be left."""

from math import inf

from gridlink.wire.body import Body
from gridlink.wire.lines import Taken
from gridlink.wire.messages import Message
from gridlink.wire.segment import Segment


class FailedDial:
    segment: Segment | None = None
    silent_for = 0.0
    hung_up = False
    closed = True

    def send(self, message: Message, body: Body | None = None) -> None:
        pass

    def close(self) -> None:
        pass

    def lend(self, taken: Taken) -> None:
        pass

    def probe_rarely(self, seconds: int) -> None:
        pass

    def outlast(self, seconds: float) -> None:
        pass

    def lane(self) -> None:
        pass

    def silence(self) -> float:
        return inf

    def quiet(self) -> float:
        return inf

    def is_stopped(self) -> bool:
        return False
