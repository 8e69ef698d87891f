"""The folders that an edit makes beside the user's own files. Only what it made is removed."""

import errno
import os
import re
import shutil
from pathlib import Path

from gridlink.errors import ConfigError
from gridlink.util.durable import sync_file, sync_folder
from gridlink.wire.folder import RunFolder

_MADE = re.compile(
    r"run\.json|maps\.json|old-grid-limits\.json|cluster\.sqlite(-\w+)?"
    r"|data(/[^/]+(/[^/]+\.shard)?)?"
    r"|inheritance(/[^/]+(/(bequest|\d+)(\.copy)?)?)?"
    r"|(.*/)?\.([^/]+\.[0-9a-f]{8}|nfs\w+|DS_Store)"
)
"""The last are unfinished files, and what file systems and their browsers add."""


def draft_of(folder: RunFolder) -> Path:
    return folder.handover_dir.with_suffix(".draft")


def foreign(path: Path, root: Path | None = None) -> Path | None:
    """Anything at this path that no edit made. It may be a part of the run folder `root`."""
    if path.is_symlink() or path.is_file():
        return path
    for folder, folders, files in os.walk(path):
        for entry in (Path(folder, name) for name in folders + files):
            if not _MADE.fullmatch(str(entry.relative_to(root or path))):
                return entry
    return None


def require_made(path: Path, root: Path | None = None) -> None:
    if other := foreign(path, root):
        raise ConfigError(
            f"an edit needs {path} for itself, and Gridlink did not make {other}. Move that away."
        )


def remove(path: Path, root: Path | None = None) -> None:
    """Any manifest goes first, so that nobody finds half of a run."""
    require_made(path, root)
    if path.exists():
        (path / "run.json").unlink(missing_ok=True)
        shutil.rmtree(path)


def move_file(file: Path, folder: Path) -> None:
    """To another file system too, where the copy is durable before the file goes."""
    try:
        file.rename(folder / file.name)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        (folder / file.name).unlink(missing_ok=True)  # A crash may have left a read-only copy.
        sync_file(Path(shutil.copy(file, folder)))
        sync_folder(folder)
        file.unlink()
