"""Restart files change only once every component has finished, and then all or none.

Until then their new variables wait in the run's folder. So after a crash at any moment, the job
that is run again begins from the same files.
"""

import os
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from numpy.typing import NDArray

from gridlink.oasis import netcdf
from gridlink.oasis.roles import Store
from gridlink.plan import codec
from gridlink.util.durable import sync_folder, write_whole

Variables = dict[str, NDArray[Any]]

_UNDO = ".gridlink-restarts"
"""Exists while files are being replaced. It lists them, and whether each was there before."""


def stage(store: Store, key: str, file_name: str, variables: Variables) -> None:
    """Of two keys that give one variable, the later in the alphabet stands."""
    write_whole(store.path / f"{key}.restart", codec.encode((file_name, variables)))


def withhold(store: Store, key: str, gave_up: bool) -> None:
    """Whether a model has ended too soon for any job to go on from this one. It may restart."""
    mark = store.path / f"{key}.unfinished"
    if gave_up:
        write_whole(mark, b"")
    else:
        mark.unlink(missing_ok=True)


def publish(store: Store, home: Path, file_format: str) -> None:
    if any(store.path.glob("*.unfinished")):
        return
    files: dict[Path, Variables] = {}
    for staged in sorted(store.path.glob("*.restart")):
        name, variables = codec.decode(staged.read_bytes(), tuple[str, Variables])
        files.setdefault((home / name).resolve(), {}).update(variables)
        _keep_copy(store, home, name)
    if not files:
        return
    for path, variables in files.items():
        with netcdf.drafting(_beside(path, "new"), path, file_format) as file:
            store_variables(file, variables)
        _beside(path, "old").unlink(missing_ok=True)
    write_whole(home / _UNDO, msgspec.json.encode(_listing(home, files)), 0o666)
    for path in files:
        if path.exists():
            path.replace(_beside(path, "old"))
        _beside(path, "new").replace(path)
        sync_folder(path.parent)
    (home / _UNDO).unlink()
    sync_folder(home)
    for path in files:
        _beside(path, "old").unlink(missing_ok=True)


def undo_unfinished(home: Path) -> None:
    """If a job died while it replaced the files, put back those that it began with."""
    if not (home / _UNDO).exists():
        return
    listed = msgspec.json.decode((home / _UNDO).read_bytes(), type=dict[str, bool])
    for name, existed in listed.items():
        path = home / name
        if not existed:
            path.unlink(missing_ok=True)
        elif _beside(path, "old").exists():
            _beside(path, "old").replace(path)
        sync_folder(path.parent)
    (home / _UNDO).unlink()
    sync_folder(home)


def store_variables(file: netcdf.Dataset, variables: Mapping[str, NDArray[Any]]) -> None:
    for name, values in variables.items():
        axes = ["ny", "nx"] if values.ndim == 2 else ["ncnt"]
        netcdf.store(file, name, values, [f"{name}_{axis}" for axis in axes])


def _keep_copy(store: Store, home: Path, name: str) -> None:
    """A model may yet crash after `MPI_Finalize`, before it has written its own restart file."""
    inside = os.path.relpath(home / name, home).replace("../", "parent/")
    copy = store.path.with_name("replaced") / inside
    if (home / name).exists() and not copy.exists():
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(home / name, copy)
        with copy.open("rb") as written:
            os.fsync(written.fileno())
        sync_folder(copy.parent)


def _listing(home: Path, files: Mapping[Path, object]) -> dict[str, bool]:
    """By relative names, so that a copy of the folder undoes its own files."""
    return {os.path.relpath(path, home.resolve()): path.exists() for path in files}


def _beside(path: Path, ending: str) -> Path:
    return path.with_name(f".{path.name}.{ending}")
