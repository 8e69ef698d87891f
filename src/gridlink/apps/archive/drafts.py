"""The drafts in which several ranks put one read's files together. They are only scratch.

No rank's get returns until the files are published, so the run still has whatever a draft has.
Anyone may therefore remove drafts at any moment, and the ranks write them again. Each rank does so
when it joins, which is why nothing of an earlier job can reach a file.

A rank vouches for its cells with a mark, which is a hard link to the draft that it wrote them into.
So marks that cover the grid, and are all one file, show that this very file is whole.
"""

import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from gridlink.util.durable import make_folder

Extents = Iterable[tuple[int, bytes]]
"""Bytes, with their offsets in the file."""
_PUBLISHED = "published"


class Drafts:
    """Of one input. A draft is KEY.TIME.KIND, and its marks add .RANK.ATTEMPT.NOTE."""

    def __init__(self, folder: Path, key: str, rank: int) -> None:
        """Only ranks with the same `key` write together."""
        self._folder, self._key, self._rank = folder, key, rank
        self._marks: dict[str, Path] = {}
        """This rank's latest of each kind."""

    def clear(self) -> None:
        for file in self._folder.glob("*"):
            file.unlink(missing_ok=True)

    def write(self, t: int, kind: str, extents: Extents, note: str = "done") -> None:
        """Put this rank's bytes on disk, and then its mark."""
        if not self._folder.exists():
            make_folder(self._folder)
        (draft := self._draft(t, kind)).touch()
        (attempt := Path(f"{draft}.{self._rank}.{os.urandom(4).hex()}")).hardlink_to(draft)
        with attempt.open("r+b") as file:
            # Unless it holds a lock on part of the file, Linux's NFS client may write back whole
            # pages, over another machine's bytes. Other file systems need no lock.
            with suppress(OSError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._rank)
            for offset, content in extents:
                file.seek(offset)
                file.write(content)
            file.flush()
            os.fsync(file.fileno())
        self._marks[kind] = attempt.rename(f"{attempt}.{note}")

    def is_written(self, t: int, kind: str) -> bool:
        """Whether the draft still has this rank's cells."""
        with suppress(FileNotFoundError):
            return kind in self._marks and self._marks[kind].samefile(self._draft(t, kind))
        return False

    def notes(self, t: int, kind: str) -> dict[int, str]:
        """Of each rank whose cells are in the same file as this rank's."""
        found = {}
        for file, time, rest in self._files() if self.is_written(t, kind) else ():
            with suppress(FileNotFoundError):
                if time == t and len(rest) == 4 and file.samefile(self._marks[kind]):
                    found[int(rest[1])] = rest[3]
        return found

    def file(self, kind: str) -> Path:
        """The one that `notes` tells of."""
        return self._marks[kind]

    def note_published(self, t: int) -> None:
        (note := self._draft(t, _PUBLISHED)).touch()
        for file, time, _ in self._files():
            if time <= t and file != note:
                file.unlink(missing_ok=True)

    def is_published(self, t: int) -> bool:
        return any(time >= t and rest == [_PUBLISHED] for _, time, rest in self._files())

    def _draft(self, t: int, kind: str) -> Path:
        return self._folder / f"{self._key}.{t}.{kind}"

    def _files(self) -> Iterator[tuple[Path, int, list[str]]]:
        for file in self._folder.glob(f"{self._key}.*"):
            _, time, *rest = file.name.split(".")
            yield file, int(time), rest
