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
    """Note its path from the run's folder, since the two may be moved together.

    An outside one's whole path is noted too, since the run's folder may be moved without it.
    """
    home, root = home.resolve(), root.resolve()
    paths = [os.path.relpath(root, home), *([] if root.is_relative_to(home) else [str(root)])]
    for path in map(os.fsencode, paths):
        if not (note := home / NOTES / _PLACES / f"{hashed(path)}.path").exists():
            _write(home, note, path)


def known_folders(home: Path) -> list[Path]:
    """Each once. Any of them may be gone, or be another run's by now."""
    paths = {os.fsdecode(note.read_bytes()) for note in home.glob(f"{NOTES}/*/*.path")}
    if is_inside(home / "archive", home):
        paths.add("archive")
    beside = {each for each in paths if Path(each).parts[:1] == (os.pardir,)}
    found: list[Path] = [StrictPath(home, each) for each in sorted(paths - beside)]
    for place in sorted({os.path.realpath(home / each) for each in beside}):
        if os.path.exists(place) and place not in map(os.path.realpath, found):
            found.append(StrictPath(place))
    return found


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


def can_note(home: Path) -> bool:
    return os.access(home, os.W_OK)


def _write(home: Path, note: Path, content: bytes) -> None:
    """A guest may be a user who can only read the run's folder, or may outlive that folder."""
    with suppress(PermissionError, FileNotFoundError):
        if can_note(home):
            if not note.parent.exists():
                make_folder(note.parent, ONLY_OWNER_WRITES, within=home)
            write_whole(note, content, 0o644)
