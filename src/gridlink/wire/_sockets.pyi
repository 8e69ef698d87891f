from typing import Any

def receive(socket: int, /) -> bytes | None:
    """Up to 32 KiB, or None if nothing has come. It is empty at the connection's end."""

def send(socket: int, unsent: list[Any], /) -> bool:
    """Send what the socket takes, and remove that from the list. True if it was everything.

    The list has bytes, arrays, views of those, and extents. An extent is a tuple of a file's
    descriptor, a start, an end and whatever keeps the file open. Other threads may append to it.
    """
