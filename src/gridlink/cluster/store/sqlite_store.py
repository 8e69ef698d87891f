"""The store of a run whose brokers share one host.

SQLite's write lock has no lease: a broker frozen in mid-transaction would keep the others from
ever replacing it. So a broker holds no lock. Its transactions run in a small worker process, in a
session of its own, which a signal to the broker or to its process group does not reach.
"""

import marshal
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

from gridlink.cluster.store import sqlite_worker
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole

TIMEOUT = 10.0
"""Seconds for one call: long enough for a sync on a disk that is busy with a checkpoint."""


def take_over(path: Path) -> None:
    """Replace the store's files by copies, which a process that has them open cannot reach.

    Call this once the last user `is_replaced`. It may still finish one call meanwhile.
    """
    path = path.resolve()
    files = [file for file in (path.with_name(f"{path.name}-wal"), path) if file.exists()]
    contents: list[bytes] = []
    while (latest := [file.read_bytes() for file in files]) != contents:
        contents = latest
    for file, content in zip(files, contents, strict=True):
        write_whole(file, content)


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
