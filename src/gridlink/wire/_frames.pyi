from collections.abc import Callable
from typing import Any

from gridlink.regrid.blocks import Buffer
from gridlink.wire.body import SharedFile

LONG_BODY: int
"""A broker reads a body this long on a thread."""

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
    left_from: int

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
    def unsent(self) -> list[Any]: ...
    @property
    def lacking(self) -> int:
        """Bytes still to come of the body being read."""

    def queue(self, message: Any, body: Body | None = None, /) -> None: ...
    def flush(self) -> bool:
        """Send what the socket takes. True if that was everything."""

    def receive(self, read: Callable[[memoryview], int] = ..., /) -> list[tuple[Any, Body | None]]:
        """The messages that one look at the socket completes. `read` stands in for `recv_into`."""
