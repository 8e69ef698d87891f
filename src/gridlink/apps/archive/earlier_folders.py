"""The folders that a component's earlier jobs wrote into, if `--out` has changed since.

A job may end with some ranks ahead of others. Their cells of those days are only in the old
folder's drafts, so the ranks that were behind finish the days there.
"""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from gridlink import Link, RunHandle
from gridlink.apps.archive.input_writer import HIDDEN, InputWriter
from gridlink.apps.archive.series import make_folder
from gridlink.apps.consumer import Read
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole


def earlier_folders(handle: RunHandle, link: Link, out: Path) -> list[Path]:
    """Notes this one, and gives the others that have drafts. A copy or a branch begins anew."""
    run = handle.path
    notes = run / "archive-folders" / f"{link.component}.{link.run_id}"
    if (handle.is_copy or link.rewinds) and not notes.exists():  # A branch begins with a rewind.
        make_folder(out / HIDDEN)
        write_whole(_first_of_a_copy(link, out), b"")
    own = bytes(out.resolve())
    if not (note := notes / f"{hashlib.sha256(own).hexdigest()[:16]}.path").exists():
        make_folder(notes)
        write_whole(note, own)
    others = {Path(os.fsdecode(each.read_bytes())) for each in notes.glob("*.path")}
    # Releases up to 0.4.0 made no notes, and the run may have been moved.
    others.add((run / "archive").resolve())
    others.discard(out.resolve())
    return [folder for folder in sorted(others) if any(folder.glob(f"{HIDDEN}/*/steps/*.draft"))]


def is_first_of_a_copy(link: Link, out: Path) -> bool:
    """There, days that the original had half written are not owed: they are its to finish."""
    return _first_of_a_copy(link, out).exists()


def _first_of_a_copy(link: Link, out: Path) -> Path:
    return out / HIDDEN / f"{link.component}.{link.run_id}.first"


class EarlierFolder:
    """For one input."""

    def __init__(
        self,
        writers: Callable[[], list[InputWriter]],
        store: Callable[[InputWriter, Read], None],
    ) -> None:
        self._store, self._writers = store, []
        with suppress(ConfigError):  # It has another run's files by now, or was refused.
            self._writers = writers()

    def finishes(self, read: Read) -> bool:
        """Whether the read goes into a draft there. After the first that has none, no more do."""
        if self._writers and self._writers[0].is_begun(read.time):
            with suppress(ConfigError):
                for writer in self._writers:
                    self._store(writer, read)
                return True
        elif read.repeated:
            return False
        self._writers = []
        return False
