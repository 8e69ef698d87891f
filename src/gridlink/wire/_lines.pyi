from select import epoll
from typing import NoReturn, Self

from gridlink.regrid.blocks import Buffer
from gridlink.wire._records import Records

class Queue:
    """What the threads have done, in order."""

    bell: int
    """An eventfd, which is written when something should not wait for Python's next turn."""
    room: int
    """No put is granted while the queue's bodies have more bytes. `take` lowers it by theirs."""

    @property
    def rung(self) -> bool: ...
    def take(self, events: list[tuple[int, int, bytes, Buffer | None, bytes]], /) -> None:
        """Move them to the list, as a kind, a source's number, a message, a body and its digest."""

class Line:
    handled: int
    """Python counts here the passed frames that it has done with."""

    def __new__(cls, queue: Queue, number: int, /) -> Self: ...
    @property
    def error(self) -> int:
        """Why it has ended, as an `errno`."""

    def connect(self, socket: int, epoll: int, records: Records = ..., /) -> None:
        """The socket must stay open, and all these live, until the queue has its end."""

    def feed(self, received: bytes, /) -> bytes:
        """In place of a socket. Gives what it has sent since the last call."""

    def send(self, frames: bytes, /) -> None: ...
    def allow(self, *parts: bytes | int) -> None:
        """As `Line.grant` in lines.py gives them. It replaces one with the same start."""

    def clear(self) -> None: ...

def serve(lines: epoll, /) -> NoReturn: ...
