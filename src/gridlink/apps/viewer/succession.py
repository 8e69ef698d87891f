"""Lets an open page follow a viewer that its job starts again, as after a rewind.

Each viewer chooses the key of the next, and a greeting by which the next is known. It tells both to
its pages, and leaves them in the run's folder. A page sends the next key only to a listener that
has the greeting, so whoever takes the port in between learns no key that will open anything.
"""

import os
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct, field

from gridlink.util.durable import write_whole


def _secret() -> str:
    return secrets.token_hex(16)


class Access(Struct, frozen=True):
    """How a page reaches one viewer's process."""

    port: int = 0
    key: str = field(default_factory=_secret)
    greeting: str = field(default_factory=_secret)


def inherited(file: Path) -> Access | None:
    """What the last viewer of this job has left for the next, if there was one."""
    with suppress(OSError, msgspec.DecodeError):
        job, access = msgspec.json.decode(file.read_bytes(), type=tuple[str, Access])
        return access if job == _job() else None
    return None


def bequeath(file: Path, port: int) -> Access:
    """Choose the next viewer's access. It replaces this viewer's, so no key serves twice."""
    access = Access(port)
    if _job():
        write_whole(file, msgspec.json.encode((_job(), access)))
    return access


def _job() -> str:
    """The process id of the supervisor that has started this viewer, if one has."""
    return os.environ.get("GRIDLINK_START", "").partition("-")[0]
