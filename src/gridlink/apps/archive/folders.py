"""What the run's folder keeps for its archivers: where each has written, and spare totals.

A backup of the run then has both, wherever the archive is.
"""

import hashlib
import os
from pathlib import Path

from gridlink import Link, RunHandle
from gridlink.util.durable import make_folder, write_whole
from gridlink.util.file_errors import StrictPath
from gridlink.util.own_files import ONLY_OWNER_WRITES

_NOTES = "archive-folders"
_GUEST = "@guest"


def note_folder(handle: RunHandle, link: Link, out: Path) -> None:
    """One that is inside the run's folder moves with it."""
    home, out = handle.path.resolve(), out.resolve()
    path = os.fsencode(out.relative_to(home) if out.is_relative_to(home) else out)
    notes = home / _NOTES / f"{_writer(handle, link)}.{link.run_id}"
    if not (note := notes / f"{_hashed(path)}.path").exists():
        make_folder(notes, ONLY_OWNER_WRITES, within=home)
        write_whole(note, path, 0o644)
    if not (mark := _mark(handle, note)).exists():
        write_whole(mark, b"", 0o644)


def has_written(handle: RunHandle, out: Path) -> bool:
    """This very folder, and not one that it was copied from. A copy may have taken its place."""
    notes = handle.path.glob(f"{_NOTES}/*/*.path")
    return any(_mark(handle, each).exists() for each in notes if each.read_bytes() == bytes(out))


def _mark(handle: RunHandle, note: Path) -> Path:
    return note.with_suffix(f".{handle.inode}.inode")


def known_folders(handle: RunHandle) -> list[Path]:
    """Any of them may be gone, or another run's by now."""
    noted = (os.fsdecode(note.read_bytes()) for note in handle.path.glob(f"{_NOTES}/*/*.path"))
    return [StrictPath(handle.path, each) for each in sorted({"archive", *noted})]


def spare_folder(handle: RunHandle, link: Link, work: Path) -> Path:
    """For a second copy of the monthly totals in that `work` folder."""
    if (writer := _writer(handle, link)) == _GUEST:  # Several may have the same input.
        writer += _hashed(os.fsencode(work.resolve()))
    return handle.path.resolve() / _NOTES / f"{writer}.totals" / work.name


def _writer(handle: RunHandle, link: Link) -> str:
    """A guest has another name in each job."""
    return link.component if link.component in handle.spec().components else _GUEST


def _hashed(path: bytes) -> str:
    return hashlib.sha256(path).hexdigest()[:16]
