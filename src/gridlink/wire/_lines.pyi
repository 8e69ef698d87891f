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

class Writer:
    """`run` is a loop over `wait`, `begin`, a write and `end`. It is paused at first."""

    def __new__(cls, queue: Queue, number: int, block: int, /) -> Self: ...
    @property
    def number(self) -> int: ...
    @property
    def begun(self) -> int:
        """The number of the last entry that a write has taken."""

    @property
    def written(self) -> int:
        """The number of the last entry that the disk has."""

    @property
    def began(self) -> float:
        """When the write that is under way did, or 0."""

    @property
    def error(self) -> int:
        """The `errno` of a write. It then makes no more until it is resumed."""

    @property
    def full(self) -> bool: ...
    def add(self, entry: bytes, /) -> int:
        """Gives its number. The queue is told when it is written, and of `error` and `full`."""

    def pause(self, for_good: bool, /) -> None:
        """A call that lands after this is answered only once the next file has its entry."""

    def resume(self, descriptor: int, path: bytes, full_at: int, /) -> None:
        """At the start of another file."""

    @property
    def epoll(self) -> int:
        """For the lines that its thread is to read too. It has one once it has been resumed."""

    def run(self) -> None: ...
    def wait(self) -> bool: ...
    def begin(self, now: float, /) -> tuple[int, bytes, int, bytes] | None:
        """The descriptor, path, offset and bytes of the next write."""

    def end(self, size: int, error: int, /) -> None: ...

class Line:
    handled: int
    """Python counts here the passed frames that it has done with."""

    def __new__(cls, queue: Queue, number: int, writer: Writer = ..., /) -> Self: ...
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
