"""The netCDF files of an OASIS job. Values are read as they are stored, with no mask or scale."""

import os
import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.util.durable import sync_folder

Dataset = Any


def dataset(path: Path, mode: str, file_format: str = "NETCDF3_CLASSIC") -> Dataset:
    import netCDF4  # Only here: most ranks never open a file.

    opener: Any = netCDF4.Dataset
    file = opener(path, mode, format=file_format)
    file.set_auto_maskandscale(False)
    return file


@contextmanager
def reading(path: Path) -> Iterator[Dataset]:
    from gridlink.grids.files.netcdf import open_file

    with open_file(path):  # It refuses a file that was cut short, which netCDF fills with zeros.
        pass
    with dataset(path, "r") as file:
        yield file


def read(path: Path, name: str) -> NDArray[Any] | None:
    """None if the file or the variable is absent."""
    if not path.exists():
        return None
    with reading(path) as file:
        return np.asarray(file.variables[name][...]) if name in file.variables else None


@contextmanager
def drafting(draft: Path, path: Path, file_format: str) -> Iterator[Dataset]:
    """A copy of `path`, or a new file if there is none. It is on disk when the block ends."""
    try:
        if exists := path.exists():
            shutil.copyfile(path, draft)
        with dataset(draft, "a" if exists else "w", file_format) as file:
            yield file
        if exists:
            shutil.copymode(path, draft)
        with draft.open("rb") as written:
            os.fsync(written.fileno())
    except BaseException:
        draft.unlink(missing_ok=True)
        raise


@contextmanager
def changing(path: Path, file_format: str) -> Iterator[Dataset]:
    """The file gets all the block's changes, or none. A link is followed."""
    path = path.resolve()
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    with drafting(draft, path, file_format) as file:
        yield file
    draft.replace(path)
    sync_folder(path.parent)


def store(file: Dataset, name: str, values: NDArray[Any], dimensions: Sequence[str]) -> None:
    """A variable that is there already keeps its type and shape."""
    if name not in file.variables:
        used = []
        for dimension, length in zip(dimensions, values.shape, strict=True):
            while dimension in file.dimensions and len(file.dimensions[dimension]) != length:
                dimension += "_"
            if dimension not in file.dimensions:
                file.createDimension(dimension, length)
            used.append(dimension)
        file.createVariable(name, values.dtype, used)
    variable = file.variables[name]
    if variable.size != values.size:
        raise ConfigError(
            f"{name} has the shape {values.shape}, but {variable.shape} in the file that is to "
            "take it. Remove that file, or correct it."
        )
    variable[...] = values.reshape(variable.shape)
