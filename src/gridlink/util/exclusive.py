"""For work on shared files that one of several ranks must do before any of them goes on."""

import fcntl
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from gridlink.errors import ConfigError


@contextmanager
def exclusively(lock: Path) -> Iterator[None]:
    with open(lock, "ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
        except OSError as error:
            raise ConfigError(
                f"Cannot lock {lock} ({error.strerror}), which taking back rewound files needs. "
                "Move that folder to a file system with locks, or write to a new one."
            ) from None
        yield


@contextmanager
def alongside(lock: Path) -> Iterator[None]:
    """With others that do the same, but not with one that has it `exclusively`."""
    with ExitStack() as held:
        with suppress(OSError):  # Then nobody can have it so.
            fcntl.flock(held.enter_context(open(lock, "a+b")), fcntl.LOCK_SH)
        yield


def unused(path: Path) -> Path:
    """The path, with a number before its suffix if it is taken."""
    found, number = path, 1
    while found.exists():
        number += 1
        found = path.with_suffix(f".{number}{path.suffix}")
    return found
