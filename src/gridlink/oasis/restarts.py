"""Restart files change only once every component has finished, and then all or none.

Until then their new variables wait in the run's folder. So after a crash, the job that is run again
begins from the same files. A job that fails even later may have done all its work, or not. Only its
user knows, so no job begins from its files until they are confirmed.
"""

import fcntl
import os
import shlex
import shutil
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
import xxhash
from numpy.typing import NDArray

from gridlink.errors import ConfigError, UsageError
from gridlink.oasis import netcdf
from gridlink.oasis.entries import Namcouple
from gridlink.oasis.roles import Store
from gridlink.plan import codec
from gridlink.util.durable import sync_folder, write_whole

Variables = dict[str, NDArray[Any]]

_UNDO = ".gridlink-restarts"
"""Exists while files are being replaced. It lists them, and whether each was there before."""
_UNCONFIRMED = ".gridlink-restarts-unconfirmed"
"""Exists from then until the job is known to have ended well. It has each file's `_Change`."""
_LOCK = ".gridlink-job"
"""Is locked by the job that is to replace the folder's files."""


class _Change(msgspec.Struct):
    """Digests of a file. That of an absent one is empty."""

    old: str
    new: str


@contextmanager
def sole_job(home: Path, namcouple: Namcouple) -> Iterator[None]:
    """A second job would begin from the old files, and either could write over the other's."""
    if not any(entry.has_restart for entry in namcouple.entries):
        yield
        return
    busy = ConfigError(f"Another job in {home} has yet to write its restart files. Wait for it.")
    with (path := home / _LOCK).open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise busy from None
        except OSError:  # Only the run's folder must be on a file system with locks.
            pass
        if not (path.exists() and os.path.samestat(path.stat(), os.fstat(file.fileno()))):
            raise busy
        try:
            yield
        finally:
            path.unlink(missing_ok=True)


def stage(store: Store, key: str, file_name: str, variables: Variables) -> None:
    """Of two keys that give one variable, the later in the alphabet stands."""
    write_whole(store.path / f"{key}.restart", codec.encode((os.fsencode(file_name), variables)))


def withhold(store: Store, key: str, why: str) -> None:
    """Why no job can go on from this one, if a model has ended too soon. It may yet restart."""
    mark = store.path / f"{key}.unfinished"
    if why:
        write_whole(mark, why.encode())
    else:
        mark.unlink(missing_ok=True)


def publish(store: Store, home: Path, file_format: str) -> None:
    """The old files stay beside the new, until `confirm` or `undo`."""
    if mark := min(store.path.glob("*.unfinished"), default=None):
        if any(store.path.glob("*.restart")):
            raise UsageError(
                f"{mark.read_text()}, though another entry's did. The next job would begin from "
                "two dates, so this one has failed, and no restart file has changed."
            )
        return
    files: dict[Path, Variables] = {}
    for staged in sorted(store.path.glob("*.restart")):
        given, variables = codec.decode(staged.read_bytes(), tuple[bytes, Variables])
        name = os.fsdecode(given)
        files.setdefault((home / name).resolve(), {}).update(variables)
        _keep_copy(store, home, name)
    if not files:
        return
    for path, variables in files.items():
        with netcdf.drafting(_beside(path, "new"), path, file_format) as file:
            store_variables(file, variables)
        _beside(path, "old").unlink(missing_ok=True)
    changes = {  # By relative names, so that a copy of the folder undoes its own files.
        os.path.relpath(path, home.resolve()): _Change(_digest(path), _digest(_beside(path, "new")))
        for path in files
    }
    _note_to_undo(home, changes)
    write_whole(home / _UNCONFIRMED, msgspec.json.encode(changes), 0o666)
    for path in files:
        if path.exists():
            path.replace(_beside(path, "old"))
        _beside(path, "new").replace(path)
        sync_folder(path.parent)
    (home / _UNDO).unlink()
    sync_folder(home)


def admit_job(home: Path) -> None:
    undo_unfinished(home)
    if names := ", ".join(in_doubt(home)):
        folder = shlex.quote(str(home))
        raise ConfigError(
            f"The last job in this folder wrote {names}, but then not all its ranks exited with 0. "
            f"To repeat that job, put its old restart files back: `gridlink oasis undo {folder}`. "
            f"To go on from its end, keep the new ones: `gridlink oasis confirm {folder}`."
        )
    confirm(home)


def in_doubt(home: Path) -> dict[str, _Change]:
    """The files that are as an unconfirmed job changed them. A script may have brought others."""
    return {
        name: change
        for name, change in _changes(home).items()
        if change.old != change.new == _digest(home / name)
    }


def confirm(home: Path) -> None:
    if changes := _changes(home):
        (home / _UNCONFIRMED).unlink()
        sync_folder(home)
        for name in changes:
            _beside(home / name, "old").unlink(missing_ok=True)


def undo(home: Path) -> list[str]:
    """Also brings back the old file where the new one was taken away. Gives the files' names."""
    changes = in_doubt(home) | {n: c for n, c in _changes(home).items() if not (home / n).exists()}
    for name, change in changes.items():
        if _digest(old := _beside(home / name, "old")) != change.old:
            raise ConfigError(f"{old} no longer has the old {name}. Put a copy of that file back.")
    for path in (home / name for name, change in changes.items() if change.old):
        if not path.exists():
            _beside(path, "old").replace(path)
    _note_to_undo(home, changes)
    undo_unfinished(home)
    return list(changes)


def undo_unfinished(home: Path) -> None:
    """If a job died while it replaced the files, put back those that it began with.

    What the user has brought or removed since then stays so. If no old file is left beside theirs,
    those that look like the job's may be theirs too, and so these stay in doubt.
    """
    if not (home / _UNDO).exists():
        return
    listed = msgspec.json.decode((home / _UNDO).read_bytes(), type=dict[str, bool])
    changes = {home / name: change for name, change in _changes(home).items() if name in listed}
    now = {path: _digest(path) for path in changes}
    halfway = {path for path in changes if not now[path] and _beside(path, "new").exists()}
    has_brought = any(now[path] not in ("", c.old, c.new) for path, c in changes.items())
    if halfway or not has_brought or any(now[p] == c.old != c.new for p, c in changes.items()):
        for path, change in changes.items():
            if path in halfway or now[path] == change.new:
                if not change.old:
                    path.unlink(missing_ok=True)
                elif _beside(path, "old").exists():
                    _beside(path, "old").replace(path)
            sync_folder(path.parent)
        confirm(home)
    for name in listed:
        _beside(home / name, "new").unlink(missing_ok=True)
    (home / _UNDO).unlink()
    sync_folder(home)


def store_variables(file: netcdf.Dataset, variables: Mapping[str, NDArray[Any]]) -> None:
    for name, values in variables.items():
        axes = ["ny", "nx"] if values.ndim == 2 else ["ncnt"]
        netcdf.store(file, name, values, [f"{name}_{axis}" for axis in axes])


def _keep_copy(store: Store, home: Path, name: str) -> None:
    """For a user who wants to repeat a job that ended well."""
    inside = os.path.relpath(home / name, home).replace("../", "parent/")
    copy = store.path.with_name("replaced") / inside
    if (home / name).exists() and not copy.exists():
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(home / name, copy)
        with copy.open("rb") as written:
            os.fsync(written.fileno())
        sync_folder(copy.parent)


def _note_to_undo(home: Path, changes: Mapping[str, _Change]) -> None:
    existed = {name: bool(change.old) for name, change in changes.items()}
    write_whole(home / _UNDO, msgspec.json.encode(existed), 0o666)


def _changes(home: Path) -> dict[str, _Change]:
    note = home / _UNCONFIRMED
    return msgspec.json.decode(note.read_bytes(), type=dict[str, _Change]) if note.exists() else {}


def _digest(path: Path) -> str:
    if not path.exists():
        return ""
    hasher = xxhash.xxh3_128()
    with path.open("rb") as file:
        while block := file.read(1 << 20):
            hasher.update(block)
    return hasher.hexdigest()


def _beside(path: Path, ending: str) -> Path:
    return path.with_name(f".{path.name}.{ending}")
