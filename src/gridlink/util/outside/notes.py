"""What a run's folder notes of its archives and recordings: where they are, and how far each came.

A backup or a copy of the folder has the notes of its own moment.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.file_errors import StrictPath
from gridlink.util.outside.stretches import Progress
from gridlink.util.own_files import ONLY_OWNER_WRITES

NOTES = "archive-folders"
_PLACES, _PROGRESS = "@places", "@progress"


def note_folder(home: Path, root: Path) -> None:
    """One that is inside the run's folder is noted by its path from there, so it moves along."""
    home, root = home.resolve(), root.resolve()
    path = os.fsencode(root.relative_to(home) if root.is_relative_to(home) else root)
    if not (note := home / NOTES / _PLACES / f"{hashed(path)}.path").exists():
        _write(home, note, path)


def known_folders(home: Path) -> list[Path]:
    """Any of them may be gone, or be another run's by now."""
    paths = {os.fsdecode(note.read_bytes()) for note in home.glob(f"{NOTES}/*/*.path")}
    if is_inside(home / "archive", home):
        paths.add("archive")
    return [StrictPath(home, each) for each in sorted(paths)]


def forget_folder(home: Path, root: Path) -> None:
    for note in home.glob(f"{NOTES}/*/*.path"):
        if (home / os.fsdecode(note.read_bytes())).resolve() == root.resolve():
            note.unlink()
            sync_folder(note.parent)


def is_inside(root: Path, home: Path) -> bool:
    return root.resolve().is_relative_to(home.resolve())


def note_progress(home: Path, page: str, progress: Progress) -> None:
    _write(home, home / NOTES / _PROGRESS / page, msgspec.json.encode(progress))


def progress(home: Path, page: str) -> Progress | None:
    with suppress(FileNotFoundError, PermissionError, msgspec.DecodeError):
        return msgspec.json.decode((home / NOTES / _PROGRESS / page).read_bytes(), type=Progress)
    return None


def hashed(path: bytes) -> str:
    return hashlib.sha256(path).hexdigest()[:16]


def _write(home: Path, note: Path, content: bytes) -> None:
    """A guest may be a user who can only read the run's folder, or may outlive that folder."""
    with suppress(PermissionError, FileNotFoundError):
        if os.access(home, os.W_OK):
            if not note.parent.exists():
                make_folder(note.parent, ONLY_OWNER_WRITES, within=home)
            write_whole(note, content, 0o644)
