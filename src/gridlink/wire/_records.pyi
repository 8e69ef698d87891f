from typing import Any

class TlsError(Exception):
    """OpenSSL's queue of errors has the reason."""

class Records:
    descriptor: int
    patience: int
    """Milliseconds for which `read` waits for more of a long body."""
    listening: bool
    """Whether `read` may take more from the socket."""
    @property
    def trusted(self) -> bool:
        """Whether the handshake is over."""
    @property
    def drained(self) -> bool:
        """Whether OpenSSL holds no whole record that `read` has yet to give."""
    def __init__(self, descriptor: int, session: int, incoming: int, outgoing: int, /) -> None: ...
    def read(self, into: memoryview, /) -> int: ...
    def flush(self, parts: list[Any], /) -> bool:
        """Sends what the socket takes, and removes that from the list. False if it is full."""

def bind(*functions: int) -> None: ...
