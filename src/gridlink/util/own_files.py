"""Nothing of another user's is trusted, and nothing that is trusted is left open to them."""

import os
import stat
import tempfile
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from gridlink.errors import ConfigError
from gridlink.util.durable import lacks_parent
from gridlink.util.file_errors import is_outage, outwaiting

ONLY_OWNER_WRITES = 0o755
"""For a new folder whose files are trusted, whatever the umask."""
PRIVATE = 0o700
_COMMON = "/tmp", "/var/tmp", "/dev/shm"


def require_own(path: Path) -> None:
    """Both a link, and what it leads to. Root needs no token, so its files are trusted too."""
    owners = {path.lstat().st_uid}
    with suppress(FileNotFoundError):
        owners.add(path.stat().st_uid)
    for owner in owners:
        _require_owner(path, owner, path if path.is_dir() else path.parent)


def require_secret(file: Path) -> None:
    """A copy may have lost its mode. That did no harm if a folder above it is private."""
    if file.exists() and file.stat().st_mode & 0o077:
        if all(folder.stat().st_mode & 0o011 for folder in file.resolve().parents):
            raise ConfigError(
                f"Other users can read {file}, which opens the run. Run: chmod 600 {file}"
            )
        file.chmod(0o600)


@outwaiting
def secure_folder(
    path: Path, most: int, inner: Collection[str] | None = None, within: Path | None = None
) -> None:
    """Make it if need be, with no more rights than `most`. If others could write there, all
    that it has must be this user's.

    The same goes for those of its folders that others can write: all, or those named in `inner`.
    Its parents are made too, but not `within`.
    """
    if lacks_parent(path, within):
        secure_folder(path.parent, ONLY_OWNER_WRITES, (), within)
    path.mkdir(most, exist_ok=True)
    require_own(path)
    mode = stat.S_IMODE(path.stat().st_mode)
    if excess := mode & 0o077 & ~most:
        _take_rights(path, mode, excess)
    try:
        for entry in list(path.iterdir()):
            with suppress(FileNotFoundError):
                found, is_inner = entry.lstat(), inner is None or entry.name in inner
                if is_inner or mode & 0o022:
                    _require_owner(entry, found.st_uid, path)
                if is_inner and stat.S_ISDIR(found.st_mode) and found.st_mode & 0o022:
                    secure_folder(entry, ONLY_OWNER_WRITES)
    except ConfigError:
        if excess:
            path.chmod(mode)  # The next look must not take it for one that was always closed.
        raise


def _require_owner(path: Path, owner: int, folder: Path) -> None:
    if owner not in (os.geteuid(), 0) and owner != _owner_of_new_files(folder):
        raise ConfigError(
            f"{path} belongs to another user ({owner}), who could read or change the run. "
            "Use a folder of your own, with only your own files in it."
        )


def _take_rights(path: Path, mode: int, excess: int) -> None:
    if not (mode & stat.S_ISVTX and _is_in_common_use(path)):
        with suppress(PermissionError):
            return path.chmod(mode & ~excess)
    raise ConfigError(
        f"{path} is shared with other users. Use a folder of your own inside it, or if it serves "
        f"only this run: chmod 700 {path}"
    )


def _is_in_common_use(folder: Path) -> bool:
    """A file system that was just mounted for the run may be sticky too, as any tmpfs is."""
    real = folder.resolve()
    return str(real) in _COMMON or not os.path.ismount(real) or any(real.iterdir())


def _owner_of_new_files(folder: Path) -> int | None:
    """A file system may give this user another number, as NFS does to root."""
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            return os.fstat(file.fileno()).st_uid
    except OSError as error:
        if is_outage(error):
            raise
        return None
