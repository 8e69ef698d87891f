"""A broker's data folder. It is changed only while it is its run's, and no heir has taken it."""

import errno
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec.structs import replace

from gridlink.broker.disk import Chunk, FolderDisk
from gridlink.broker.storage.put_log import PutFiles
from gridlink.errors import ConfigError
from gridlink.util.durable import sync_file, sync_folder, write_whole
from gridlink.util.last_answer import LastAnswer
from gridlink.wire import heirs, stamp
from gridlink.wire.folder import RunFolder
from gridlink.wire.identity import Identity
from gridlink.wire.lines import File, NamedFile

SHORT_WRITE = 64 << 10
_BUSY_WRITES, _BUSY_SECONDS = 8, 1.0
"""While horizons are written so often, gets are waiting for each. They would queue behind a long
write, so those are cut into short ones (journal/the-default-reader.md)."""


class OwnDisk(FolderDisk):
    def __init__(
        self, folder: RunFolder, broker: str, run_id: Callable[[], str], heir: int = 0
    ) -> None:
        """`run_id` gives the run's identity, once the coordinator has let this broker in.

        `heir` is the number of the only folder that this process writes in: see `wire/heirs.py`.
        """
        self._folder, self._broker, self._run_id, self._heir = folder, broker, run_id, heir
        super().__init__(self._path)
        self._unused = folder.own_stamp()
        self._admitted = stamp.read(folder.data_dir(broker))
        self._has_mended_stamp = False
        self._turn = threading.Lock()
        self._free = LastAnswer(super().free)
        self._horizons_written = deque([-inf] * _BUSY_WRITES, _BUSY_WRITES)
        """When the last writes of horizons began."""

    @property
    def _path(self) -> Path:
        return heirs.folder_of(self._folder.data_dir(self._broker), self._heir)

    @property
    def path(self) -> Path:
        return self._path

    def beside(self, suffix: str) -> FolderDisk:
        """The same folder, for files of another kind."""
        return _Beside(self, suffix)

    def horizons(self) -> FolderDisk:
        return _Horizons(self, ".horizons")

    def put_files(self) -> PutFiles:
        return _PutFiles(self, ".puts")

    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        if not offset:  # An append goes to a file that is open, and so can reach no other disk.
            self.require_own()
        super().write(shard, number, offset, chunks)
        if not offset:
            self.require_no_heir()

    def remove(self, shard: str, numbers: Iterable[int]) -> None:
        self.require_own()
        super().remove(shard, numbers)

    def free(self) -> int:
        return self._free()

    def _longest_write(self) -> int:
        is_awaited = time.monotonic() < self._horizons_written[0] + _BUSY_SECONDS
        return SHORT_WRITE if is_awaited else super()._longest_write()

    def stamp(self) -> None:
        """Raises `ConfigError` if another run's disk is in its place, or an heir has taken it."""
        if why := self._why_taken():
            raise ConfigError(why)
        with self._turn:
            run, path = self._run_id(), self._folder.data_dir(self._broker)
            # In this order, since a folder that moves meanwhile only seems to have no stamp.
            if not run or not ((found := stamp.read(path)) or path.exists()):
                return
            own = replace(self._unused, identity=Identity(run))
            if found not in (own, self._admitted, None):
                raise stamp.refusal(path, "belongs to another run")
            if found != own:
                self._folder.run_id_file(self._broker).unlink(missing_ok=True)
                stamp.write(path, own)
            elif not self._has_mended_stamp:
                with suppress(OSError):  # One sound file will do, as on a full disk.
                    if not stamp.is_whole(path, own):
                        stamp.write(path, own)
                    self._has_mended_stamp = True
            if own.seal and not (file := self._folder.run_id_file(self._broker)).exists():
                write_whole(file, run.encode())
            self._admitted = own

    def require_own(self) -> None:
        try:
            self.stamp()
        except ConfigError as error:
            raise OSError(errno.EPERM, str(error)) from None

    def require_no_heir(self) -> None:
        """Call this after making a file, which an heir that came meanwhile may have missed."""
        if why := self._why_taken():
            raise OSError(errno.EPERM, why)

    def _why_taken(self) -> str:
        disk = self._folder.data_dir(self._broker)
        is_taken = heirs.claimed_number(disk) > self._heir
        return f"another broker has taken {disk} over." if is_taken else ""


class _Beside(FolderDisk):
    def __init__(self, own: OwnDisk, suffix: str) -> None:
        self._own = own
        super().__init__(own._path, suffix)
        self._steps = own._steps

    @property
    def _path(self) -> Path:
        return self._own._path

    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        if not offset:
            self._own.require_own()
        super().write(shard, number, offset, chunks)
        if not offset:
            self._own.require_no_heir()

    def remove(self, shard: str, numbers: Iterable[int]) -> None:
        """Durably, since it is a file's absence that tells of a failed write."""
        self._own.require_own()
        super().remove(shard, numbers)
        sync_folder(self._path)


class _Horizons(_Beside):
    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        self._own._horizons_written.append(time.monotonic())
        super().write(shard, number, offset, chunks)

    def lend(self, shard: str, number: int, end: int) -> File | None:
        if file := super().lend(shard, number, end):
            self._own._horizons_written.append(time.monotonic())
        return file


class _PutFiles(_Beside):
    def create(self, shard: str, number: int) -> NamedFile:
        self._own.require_own()
        with self._watched():
            file = NamedFile(self._file(shard, number), os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        self._own.require_no_heir()
        return file

    def link(self, shard: str, number: int, as_number: int) -> None:
        self._own.require_own()
        path, own = self._file(shard, number), self._own._file(shard, as_number)
        with self._watched():
            os.link(path, own)
            self._step(own.stat().st_size)
            sync_file(own)
            sync_folder(self._path)
        self._own.uncache(shard, as_number)
        self._own.require_no_heir()
