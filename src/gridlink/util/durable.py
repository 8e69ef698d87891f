"""Writes that survive a power cut."""

import os
from contextlib import suppress
from pathlib import Path


def write_whole(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Replace a file at once and durably. By default, only its owner can read it."""
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    try:
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError as error:
        with suppress(OSError):  # Those who outwait a full disk would fill it with drafts.
            draft.unlink()
        if error.errno:
            error.filename = error.filename or str(path)
        raise
    sync_folder(path.parent)


def sync_file(path: Path) -> None:
    """For one that a library has written and closed."""
    with path.open("rb") as file:
        os.fsync(file.fileno())


def sync_folder(path: Path) -> None:
    """Make the names in a folder durable, which syncing the files themselves does not."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def lacks_parent(path: Path, within: Path | None) -> bool:
    """Whether that is to be made first. A run's folder may be moved at any moment, even after a
    look, so those who write `within` it never make it."""
    return not (path.parent.exists() or (within and path.parent.resolve() == within.resolve()))


def make_folder(path: Path, mode: int = 0o777, within: Path | None = None) -> None:
    """Make a folder and its parents durably, but not `within`."""
    if lacks_parent(path, within):
        make_folder(path.parent, mode, within)
    with suppress(FileExistsError):  # `exist_ok` looks again, when it may have gone.
        path.mkdir(mode)
    sync_folder(path.parent)
