"""Looks at the POSIX lock on a whole file."""

import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

FLOCK = struct.Struct("hhqqi4x")
WHOLE_FILE = FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)


def is_locked(path: Path) -> bool:
    """Whether another process has it. This process loses any lock of its own on that file."""
    with suppress(OSError), open(path, "rb") as file:
        return bool(FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, WHOLE_FILE))[0] != fcntl.F_UNLCK)
    return False
