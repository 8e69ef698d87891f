"""Which processes serve a run folder now.

A pid in a file may belong to a stranger by the time it is read. So each broker holds a POSIX lock
on a file of its name, and the kernel says which process holds it: the answer dies with the process.
"""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

import psutil

from gridlink.errors import ConfigError
from gridlink.wire.folder import RunFolder

NURSERY = "gridlink-nurse"
"""The process name of local brokers' parent."""

_FLOCK = struct.Struct("hhqqi4x")


@contextmanager
def turn(folder: RunFolder) -> Iterator[int]:
    """Keep every other `up` and `down` of this folder waiting. Gives the lock's descriptor."""
    folder.path.mkdir(parents=True, exist_ok=True)
    with open(folder.path / "launch.lock", "ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file.fileno()


@contextmanager
def sole_supervisor(folder: RunFolder) -> Iterator[None]:
    folder.path.mkdir(parents=True, exist_ok=True)
    with open(folder.path / "run.lock", "ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"Another `gridlink run` is using {folder.path}.") from None
        yield


@contextmanager
def claim(folder: RunFolder, broker: str) -> Iterator[None]:
    """Be this broker. The file is left empty only by an orderly end."""
    path = _file(folder, broker)
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "ab", buffering=0) as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise ConfigError(f"Broker {broker} is already running in {folder.path}.") from None
        file.truncate(0)
        file.write(_boot())
        yield
        file.truncate(0)


def holder(folder: RunFolder, broker: str) -> int | None:
    """The broker's pid; 0 if it runs where it cannot be signalled; None if it does not run."""
    try:
        with open(_file(folder, broker), "rb") as file:
            question = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            kind, *_, pid = _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, question))
            if kind == fcntl.F_UNLCK:
                return None
            return max(int(pid), 0) if file.read() == _boot() else 0
    except FileNotFoundError:
        return None


def crashed(folder: RunFolder, broker: str) -> bool:
    path = _file(folder, broker)
    return holder(folder, broker) is None and (not path.exists() or path.stat().st_size > 0)


def running(folder: RunFolder) -> list[str]:
    """The brokers that have a process, on any machine that shares the folder."""
    names = sorted(file.stem for file in (folder.path / "locks").glob("*.lock"))
    return [name for name in names if holder(folder, name) is not None]


def processes(folder: RunFolder) -> dict[str, psutil.Process]:
    """The brokers on this machine. A `psutil.Process` refuses to signal a reused pid."""
    found = {}
    for name in running(folder):
        if pid := holder(folder, name):
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if holder(folder, name) == pid:
                    found[name] = process
    return found


def _file(folder: RunFolder, broker: str) -> Path:
    return folder.path / "locks" / f"{broker}.lock"


@cache
def _boot() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()
