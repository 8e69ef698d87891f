"""For work on shared files that one of several ranks must do before any of them goes on."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gridlink.errors import ConfigError


@contextmanager
def exclusively(lock: Path, shared: bool = False) -> Iterator[None]:
    """Those who share it exclude only those who do not."""
    with open(lock, "a+b") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH if shared else fcntl.LOCK_EX)
        except OSError as error:
            raise ConfigError(
                f"Cannot lock {lock} ({error.strerror}), which taking back rewound files needs. "
                "Move that folder to a file system with locks, or write to a new one."
            ) from None
        yield


def unused(path: Path) -> Path:
    """The path, with a number before its suffix if it is taken."""
    found, number = path, 1
    while found.exists():
        number += 1
        found = path.with_suffix(f".{number}{path.suffix}")
    return found
