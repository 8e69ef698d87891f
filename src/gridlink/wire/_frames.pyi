from collections.abc import Callable
from typing import Any, NoReturn

from gridlink.regrid.blocks import Buffer
from gridlink.wire.body import SharedFile

class Refused(ConnectionError):
    """The other end broke the protocol."""

class Body:
    source: tuple[SharedFile, int] | None
    """A file that has the same bytes at this offset. The kernel sends those without a copy."""

    def __init__(self, data: Buffer, digest: bytes = ..., /) -> None: ...
    @classmethod
    def of(cls, content: bytes, /) -> Body: ...
    @property
    def data(self) -> Buffer: ...
    @property
    def digest(self) -> bytes: ...

class Frames:
    """One thread may receive while another sends. Methods raise OSError when it is of no use."""

    number: int
    """The socket's descriptor."""
    landing: Callable[[Any, int], Buffer | None] | None
    """Given a message and its body's size, it may give the memory for that body. A long body that
    it passes over is taken to be one that nobody reads soon, and is stored past the cache."""
    patience: int
    """The milliseconds for which `receive` waits for more of a body, a few times over."""
    readers: int
    """An epoll that threads serve in `read_lent`, or -1. `receive` lends them the socket for the
    rest of a long body. It must then stay open until `reclaim`, but may be shut down."""

    def __init__(
        self,
        number: int,
        encode: Callable[[Any], bytes],
        decode: Callable[[memoryview], Any],
        gate: Callable[[Any], None] | None,
        reuse: bool,
        /,
    ) -> None:
        """Nothing is received until `gate` has passed a first, short message.

        With `reuse`, a body's memory serves again once nothing refers to it.
        """

    @property
    def gate(self) -> Callable[[Any], None] | None: ...
    @property
    def held(self) -> int:
        """The bytes that have come of a message that is not whole."""

    @property
    def lacking(self) -> int:
        """Those that have yet to come of a body."""

    @property
    def lent(self) -> int: ...
    @property
    def unsent(self) -> list[Any]: ...
    def queue(self, message: Any, body: Body | None = None, /) -> None: ...
    def flush(self) -> bool:
        """Send what the socket takes. True if that was everything."""

    def receive(self, read: Callable[[memoryview], int] = ..., /) -> list[tuple[Any, Body | None]]:
        """The messages that one look at the socket completes. `read` stands in for `recv_into`."""

    def reclaim(self) -> list[tuple[Any, Body | None]]:
        """As `receive`, once a reader has written the socket's descriptor to its pipe."""

def read_lent(readers: int, pipe: int, /) -> NoReturn: ...
