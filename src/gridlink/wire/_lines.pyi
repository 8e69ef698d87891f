from select import epoll
from typing import NoReturn, Self

from gridlink.regrid.blocks import Buffer
from gridlink.wire._records import Records
from gridlink.wire._words import Windows

BLOCK: int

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

class Writer:
    def __new__(cls, queue: Queue, number: int, /) -> Self: ...
    def run(self) -> None:
        """Do its jobs without the GIL, until it is closed."""

    def peek(self) -> tuple[int, bytes, bytes | None] | None:
        """In place of `run`: the due job's new file or -1, its head and its piece."""

    def finish(self, has_failed: bool, /) -> None: ...
    def add(self, author: bytes, message: bytes, piece: Buffer, /) -> None:
        """The queue tells when this is written, or has failed. The piece must live so long."""

    def mark(self) -> None:
        """As `add`, with nothing to write."""

    def switch(self, descriptor: int, path: bytes, /) -> None: ...
    def place(self, descriptor: int, path: bytes, offset: int, record: bytes, /) -> None:
        """As `add`, for whole blocks that go to this place as they are."""

    def stop(self, error: int, is_closed: bool, /) -> None: ...
    def progress(self) -> tuple[int, bool, int]:
        """How many jobs it has finished, whether it has more, and its first failure's `errno`."""

class Line:
    handled: int
    """Python counts here the passed frames that it has done with."""

    def __new__(cls, queue: Queue, number: int, /) -> Self: ...
    @property
    def error(self) -> int:
        """Why it has ended, as an `errno`."""

    @property
    def is_shut(self) -> bool:
        """Whether a failed write has ended its sending."""

    def write_with(self, writer: Writer, author: bytes, segment: Windows | None, /) -> None: ...
    def connect(self, socket: int, epoll: int, records: Records = ..., /) -> None:
        """The socket must stay open, and all these live, until the queue has its end."""

    def feed(self, received: bytes, /) -> bytes:
        """In place of a socket. Gives what it has sent since the last call."""

    def send(self, frames: bytes, /) -> None: ...
    def allow(self, *parts: bytes | int) -> None:
        """As `Line.grant` in lines.py gives them. It replaces one with the same start."""

    def clear(self) -> None: ...

def serve(lines: epoll, /) -> NoReturn: ...
