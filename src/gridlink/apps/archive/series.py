"""A series of files that many ranks write together, with no gatherer and no messages.

Each rank writes its own bytes into a hidden draft, syncs them, and leaves a mark that names its
cells. Whichever rank first sees marks for all cells links the draft into sight. Every step can
be repeated, so a rank may be killed anywhere and simply write the same read again.

The order matters three times. A rank makes its mark before it lists the others, so of two that
finish together, one sees both. It looks for its mark before it looks for the finished file, so it
never takes a finished file for one not yet begun. And a draft's marks go before its data, so a
mark never vouches for bytes that are gone.
"""

import logging
import os
import re
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from gridlink.wire.folder import sync_folder

log = logging.getLogger(__name__)
_MARK = re.compile(r"(\d+)-(\d+)\.written")


class Series:
    def __init__(self, folder: Path, drafts: Path, cells: range, size: int) -> None:
        """This rank writes `cells` of a grid of `size`. Both folders are on one file system."""
        self._folder = folder
        self._drafts = drafts
        self._mark = f"{cells.start}-{cells.stop}.written"
        self._size = size
        make_folder(drafts)
        make_folder(folder)

    def write(self, name: str, extents: Iterable[tuple[int, bytes]]) -> None:
        """Put this rank's bytes on disk at their offsets in the file. Names sort by time."""
        draft = self._drafts / f"{name}.draft"
        with suppress(FileNotFoundError):  # Another rank has finished with the draft.
            if not (draft / self._mark).exists() and not (self._folder / name).exists():
                make_folder(draft)
                _write_at(draft / "data", extents)
                sync_folder(draft)
                (draft / self._mark).touch()
            sync_folder(draft)
        self.finish()

    def finish(self) -> None:
        """Bring every whole draft into sight."""
        unfinished: list[Path] = []
        for draft in sorted(self._drafts.iterdir()):
            if not self._publish(draft):
                unfinished.append(draft)
                continue
            sync_folder(self._folder)
            _drop(draft)
            # Every rank has passed this file, so none will add to an earlier one. Such drafts
            # are left when the ranks of a guest begin at different reads.
            for earlier in unfinished:
                if not self._publish(earlier):
                    log.warning("%s is left out: not every rank read it", earlier.stem)
                _drop(earlier)
            unfinished.clear()

    def latest(self, pattern: str) -> str:
        """The last name that any rank has begun to write, or empty."""
        drafts = [draft.stem for draft in self._drafts.iterdir()]
        return max([*drafts, *(file.name for file in self._folder.glob(pattern))], default="")

    def _publish(self, draft: Path) -> bool:
        """Whether the draft's file is in sight now."""
        with suppress(FileNotFoundError, FileExistsError):  # Another rank was quicker.
            if self._is_whole(draft):
                os.link(draft / "data", self._folder / draft.stem)
                return True
        return (self._folder / draft.stem).exists()

    def _is_whole(self, draft: Path) -> bool:
        marks = (_MARK.fullmatch(name) for name in os.listdir(draft))
        covered = 0
        for start, stop in sorted((int(mark[1]), int(mark[2])) for mark in marks if mark):
            if start <= covered:
                covered = max(covered, stop)
        return covered == self._size


def _write_at(path: Path, extents: Iterable[tuple[int, bytes]]) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        for offset, content in extents:
            file.seek(offset)
            file.write(content)
        file.flush()
        os.fsync(file.fileno())


def _drop(draft: Path) -> None:
    with suppress(FileNotFoundError):
        for mark in draft.glob("*.written"):
            mark.unlink(missing_ok=True)
    shutil.rmtree(draft, ignore_errors=True)


def make_folder(path: Path) -> None:
    """Make a folder and its parents durably."""
    if not path.parent.exists():
        make_folder(path.parent)
    path.mkdir(exist_ok=True)
    sync_folder(path.parent)
