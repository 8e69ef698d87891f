"""What a job's nodes tell its supervisor by the run's folder, which needs no network of theirs."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder
from gridlink.wire.job import Memory


def measure_memory() -> Memory:
    """Shared pages count for each process, which errs on the safe side."""
    used = 0
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if Path(f"/proc/{pid}").stat().st_uid == os.getuid():
                used += psutil.Process(pid).memory_info().rss
    return Memory(used, used + psutil.virtual_memory().available)


class NodeNotes:
    """A node is named by its place in the job."""

    def __init__(self, folder: RunFolder) -> None:
        self._folder = folder

    def clear(self) -> None:
        shutil.rmtree(self._path, ignore_errors=True)
        for each in (notes := self._path), notes / "asking":
            each.mkdir(exist_ok=True)

    def note_memory(self, node: int, memory: Memory) -> None:
        write_whole(self._path / f"{node}.json", msgspec.json.encode(memory))

    def memory(self, node: int) -> Memory | None:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((self._path / f"{node}.json").read_bytes(), type=Memory)
        return None

    def question(self, asker: str) -> Path:
        """Whether the supervisor lives, which answers by removing the file."""
        return self._path / "asking" / asker

    def answer(self) -> None:
        for question in (self._path / "asking").glob("*"):
            question.unlink(missing_ok=True)

    @property
    def _path(self) -> Path:
        return self._folder.path / "nodes"
