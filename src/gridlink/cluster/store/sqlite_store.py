"""The store of a run whose brokers share one host.

SQLite's write lock has no lease: a broker frozen in mid-transaction would keep the others from
ever replacing it. So a broker holds no lock. Its transactions run in a small worker process, in a
session of its own, which a signal to the broker or to its process group does not reach.
"""

import marshal
import os
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, cast

from gridlink.cluster.store import sqlite_worker
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole

TIMEOUT = 10.0
"""Seconds for one call: long enough for a sync on a disk that is busy with a checkpoint."""


def files_of(path: Path) -> dict[str, Path]:
    """The store's log, if any, and its file, by the names that a copy must give them.

    If `path` is a link, SQLite keeps the log beside its target.
    """
    files = {path.name + end: Path(f"{path.resolve()}{end}") for end in ("-wal", "")}
    return {name: file for name, file in files.items() if file.exists()}


def take_over(path: Path) -> None:
    """Replace the store's files by copies, which a process that has them open cannot reach.

    Call this once the last user `is_replaced`. It may still finish one call meanwhile.
    """
    files = [*files_of(path).values()]
    contents: list[bytes] = []
    while (latest := [file.read_bytes() for file in files]) != contents:
        contents = latest
    for file, content in zip(files, contents, strict=True):
        write_whole(file, content)
    Path(f"{path.resolve()}-shm").unlink(missing_ok=True)


@contextmanager
def open_copy(path: Path) -> Iterator["SqliteStore"]:
    """Open a scratch copy of a store, for reading. Errors name the original.

    Merely opening and closing the original would empty its log, to which a broker that has lost
    its lock may still be writing.
    """
    with TemporaryDirectory() as scratch:
        for name, file in files_of(path).items():
            shutil.copyfile(file, Path(scratch, name))
        try:
            with closing(SqliteStore(Path(scratch, path.name))) as store:
                yield store
        except (ConfigError, StoreUnavailable) as error:
            raise type(error)(str(error).replace(scratch, str(path.parent))) from None


class _Worker:
    def __init__(self, path: str, exclusive: bool) -> None:
        options = ["--exclusive"] if exclusive else []
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-I", "-S", sqlite_worker.__file__, path, *options],
                stdin=theirs.fileno(),
                stdout=theirs.fileno(),
                start_new_session=True,
            )
        self._socket.settimeout(TIMEOUT)
        self._replies = self._socket.makefile("rb")

    def ask(self, request: Any) -> Any:
        self._socket.sendall(marshal.dumps(request))
        return marshal.load(self._replies)

    def dismiss(self) -> None:
        self._replies.close()
        self._socket.close()
        self._process.kill()
        self._process.wait()


class SqliteStore:
    votes = None

    def __init__(
        self,
        path: Path | Callable[[], Path],
        is_replaced: Callable[[], bool] = lambda: False,
        exclusive: bool = False,
    ) -> None:
        """A `path` function is asked whenever the file is opened, since its folder may have moved.

        Once its broker `is_replaced` it writes nothing, or it could lead the next job's run.
        An `exclusive` store is the file's only user, and may be on a network file system.
        """
        self._is_replaced, self._exclusive = is_replaced, exclusive
        self._locate = path if callable(path) else lambda: path
        self._path = self._locate()
        self._turn = threading.Lock()
        self._worker: _Worker | None = None
        self._closed = False
        try:
            self.get("")
        except StoreUnavailable as error:
            if str(error).endswith(sqlite_worker.DAMAGED):  # Any other cause may pass.
                self._dismiss()
                raise ConfigError(str(error)) from None

    def get(self, key: str) -> bytes | None:
        return cast(bytes | None, self._call("get", key))

    def read_all(self) -> dict[str, bytes]:
        return cast(dict[str, bytes], self._call("read_all"))

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        return bool(self._call("swap", guard, expected, dict(writes)))

    def close(self) -> None:
        with self._turn:
            self._closed = True
            if self._worker:
                with suppress(OSError, EOFError):
                    self._worker.ask(("settle", ()))
            self._dismiss()

    def _call(self, name: str, *arguments: object) -> object:
        if not self._turn.acquire(timeout=TIMEOUT):
            raise StoreUnavailable(f"{self._path}: earlier calls have not returned")
        try:
            if self._closed:
                raise StoreUnavailable(f"{self._path}: the store is closed")
            if (name == "swap" or not self._worker) and self._is_replaced():
                raise StoreUnavailable(f"{self._path}: another broker has taken this one's place")
            self._worker = self._worker or _Worker(os.path.abspath(self._locate()), self._exclusive)
            error, result = self._worker.ask((name, arguments))
            if error == sqlite_worker.IO_ERROR:  # Its descriptors may stay stale, so open anew.
                raise OSError(error)
        except (OSError, EOFError) as failure:
            self._dismiss()
            raise StoreUnavailable(f"{self._path}: {failure}") from failure
        finally:
            self._turn.release()
        if error:
            raise StoreUnavailable(f"{self._path}: {error}")
        return result

    def _dismiss(self) -> None:
        if self._worker:
            self._worker.dismiss()
            self._worker = None
