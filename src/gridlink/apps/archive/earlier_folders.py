"""The folders that a component's earlier jobs wrote into, if `--out` has changed since.

A job may end with some ranks ahead of others. Their cells of those days are only in the old
folder's drafts, so the ranks that were behind finish the days there. If that folder is refused,
they copy those cells into the new one.
"""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path

from gridlink import Link, RunHandle
from gridlink.apps.archive.input_writer import HIDDEN, InputWriter
from gridlink.apps.archive.peers import shared
from gridlink.apps.consumer import Read
from gridlink.errors import ConfigError
from gridlink.util.durable import make_folder, write_whole

_NOTES = "archive-folders"


def note_folder(handle: RunHandle, link: Link, out: Path) -> None:
    """A copy or a branch begins its own notes. A folder in the run's moves with it."""
    notes, run, own = _notes(handle, link, link.component), handle.path.resolve(), out.resolve()
    if (handle.is_copy or link.rewinds) and not notes.exists():  # A branch begins with a rewind.
        make_folder(out / HIDDEN)
        write_whole(_first_of_a_copy(link, out), b"")
    name = bytes(own.relative_to(run) if own.is_relative_to(run) else own)
    if not (note := notes / f"{hashlib.sha256(name).hexdigest()[:16]}.path").exists():
        make_folder(notes)
        write_whole(note, name)


def earlier_folders(handle: RunHandle, link: Link, name: str, out: Path) -> list[Path]:
    """Of one input. Work in progress does not say whose it is, so none may be another reader's."""

    def noted(component: str) -> set[Path]:
        notes = _notes(handle, link, component).glob("*.path")
        return {(handle.path / os.fsdecode(each.read_bytes())).resolve() for each in notes}

    def kind(component: str) -> set[tuple[object, ...]]:
        """Of the input with this name, or of a merge's parts."""
        return {
            (read.producer, read.output, read.every, read.reduce, read.lag)
            for key, read in components[component].inputs.items()
            if key.partition(".")[0] == name
        }

    components = link.run.components
    rivals = [c for c in components if c != link.component and kind(c) == kind(link.component)]
    folders = noted(link.component)
    if not rivals:  # Releases up to 0.4.0 made no notes, and a copy has its original's archive.
        everyone = _notes(handle, link, "*")
        names = (notes.stem for notes in everyone.parent.glob(everyone.name))
        guests = (noted(other) for other in names if other not in components)
        folders |= {(handle.path / "archive").resolve()}.difference(*guests)
    return sorted(folders.difference({out.resolve()}, *map(noted, rivals)))


def has_drafts(folder: Path) -> bool:
    return any(folder.glob(f"{HIDDEN}/*/steps/*.draft"))


def has_shares(folder: Path) -> bool:
    """Drafts, or files that only some ranks may have found to be of this history."""
    return any(folder.glob(f"{HIDDEN}/*/steps/*"))


def archived_runs(handle: RunHandle) -> set[str]:
    """The identities under which an archiver has joined this run, or one that it is a copy of."""
    return {notes.suffix[1:] for notes in (handle.path / _NOTES).glob("*")}


def _notes(handle: RunHandle, link: Link, component: str) -> Path:
    return handle.path / _NOTES / f"{component}.{link.run_id}"


def is_first_of_a_copy(link: Link, out: Path) -> bool:
    """There, days that the original had half written are not owed: they are its to finish."""
    return _first_of_a_copy(link, out).exists()


def _first_of_a_copy(link: Link, out: Path) -> Path:
    return out / HIDDEN / f"{link.component}.{link.run_id}.first"


class Handover:
    """For one input: other ranks' cells of the days that an earlier folder cannot finish."""

    def __init__(self, old: InputWriter, new: Callable[[range], InputWriter]) -> None:
        self._old, self._new, self._is_over = old, cache(new), False

    def copy(self, read: Read) -> None:
        """After the first read of which no rank has left a share there, none has."""
        shares = [] if self._is_over else list(self._old.shares_of(read))
        for band, source in shares:
            if not shared(band, self._old.cells):
                self._new(band).copy_share(read, source)
        self._is_over = not (shares or read.repeated)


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
