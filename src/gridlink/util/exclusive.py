"""For work on shared files that one of several ranks must do before any of them goes on.

The locks are those of fcntl, since on GPFS those of flock do not reach other nodes. Each belongs to
an open file, so threads exclude each other too.
"""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from gridlink.errors import ConfigError
from gridlink.util.file_locks import FLOCK, WHOLE_FILE


@contextmanager
def exclusively(lock: Path) -> Iterator[None]:
    with open(lock, "a+b") as file:
        try:
            fcntl.fcntl(file, fcntl.F_OFD_SETLKW, WHOLE_FILE)
        except OSError as error:
            raise ConfigError(
                f"Cannot lock {lock} ({error.strerror}), which taking back rewound files needs. "
                "Move that folder to a file system with locks, or write to a new one."
            ) from None
        yield


def try_lock(file: IO[bytes]) -> bool:
    """False if somebody else has the lock. Where files cannot be locked, nobody has."""
    try:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, WHOLE_FILE)
    except OSError as error:
        return not isinstance(error, BlockingIOError | PermissionError)
    return True


def is_locked(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as file:
        kind, *_ = FLOCK.unpack(fcntl.fcntl(file, fcntl.F_OFD_GETLK, WHOLE_FILE))
        return bool(kind != fcntl.F_UNLCK)
    return False


def unused(path: Path) -> Path:
    """The path, with a number before its suffix if it is taken."""
    found, number = path, 1
    while found.exists():
        number += 1
        found = path.with_suffix(f".{number}{path.suffix}")
    return found
