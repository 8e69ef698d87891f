"""An error from the file system proves nothing.

A shared file system fails every request for a moment when its server restarts. So only a definite
answer, seen twice, says that a file or a folder is gone. Any other error is raised or outwaited.
"""

import errno
import logging
import os
import stat
import time
from collections.abc import Callable, Generator
from fnmatch import fnmatchcase
from functools import wraps
from pathlib import PosixPath
from typing import ParamSpec, Self, TypeVar

log = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")
GONE = FileNotFoundError, NotADirectoryError
PATIENCE = 120.0
"""Seconds for which an outage is outwaited. An NFS server's grace period is usually 90."""
_PAUSE = 0.1
_OUTAGE = {errno.ESTALE, errno.EIO, errno.ETIMEDOUT, errno.ENOTCONN, errno.ESHUTDOWN}


def is_outage(error: OSError) -> bool:
    """Whether the file system has failed to answer, and may yet."""
    return error.errno in _OUTAGE


def confirmed(look: Callable[[], T], is_loss: Callable[[T], bool] = lambda _: False) -> T:
    """Look again, a moment later, if the first look finds something gone."""
    try:
        if not is_loss(found := look()):
            return found
    except GONE:
        pass
    time.sleep(_PAUSE)
    return look()


def outwaiting(action: Callable[P, T]) -> Callable[P, T]:
    """The same action, repeated through an outage. It must be safe to repeat."""

    @wraps(action)
    def repeat(*args: P.args, **kwargs: P.kwargs) -> T:
        deadline = None
        while True:
            try:
                return action(*args, **kwargs)
            except OSError as error:
                if not is_outage(error) or (deadline and time.monotonic() > deadline):
                    raise
                if deadline is None:
                    deadline = time.monotonic() + PATIENCE
                    log.warning("Waiting up to %.0f s for the file system: %s", PATIENCE, error)
            time.sleep(_PAUSE)

    return repeat


def _unless_gone(look: Callable[[], T]) -> T | None:
    for _ in range(2):
        try:
            return look()
        except GONE:
            continue
    return None


class StrictPath(PosixPath):
    """It raises the errors that `Path`, more so in each Python, takes for absence.

    So does every path that is made from it.
    """

    def exists(self, *, follow_symlinks: bool = True) -> bool:
        return self._mode(follow_symlinks) is not None

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return stat.S_ISDIR(self._mode(follow_symlinks) or 0)

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return stat.S_ISREG(self._mode(follow_symlinks) or 0)

    def glob(self, pattern: str) -> Generator[Self, None, None]:
        """As `Path.glob`, without `**`."""
        first, slash, rest = pattern.partition("/")
        if {*first} & {*"*?["}:
            names = _unless_gone(self._names) or []
            found = [self / name for name in names if fnmatchcase(name, first)]
        else:
            found = [self / first] if (self / first).exists() else []
        for path in found:
            if rest:
                yield from path.glob(rest)
            elif not slash or path.is_dir():
                yield path

    def _names(self) -> list[str]:
        return os.listdir(self)

    def _mode(self, follow_symlinks: bool) -> int | None:
        return _unless_gone(lambda: self.stat(follow_symlinks=follow_symlinks).st_mode)


class PatientPath(StrictPath):
    """For a process that had better wait for the file system than end the job."""

    stat = outwaiting(StrictPath.stat)
    read_bytes = outwaiting(StrictPath.read_bytes)
    read_text = outwaiting(StrictPath.read_text)
    write_text = outwaiting(StrictPath.write_text)
    touch = outwaiting(StrictPath.touch)
    mkdir = outwaiting(StrictPath.mkdir)
    unlink = outwaiting(StrictPath.unlink)
    _names = outwaiting(StrictPath._names)
