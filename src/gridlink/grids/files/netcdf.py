"""A netCDF file, read with suspicion: every failure is a ConfigError that names the file."""

import math
import os
import re
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.files import classic, hdf5
from gridlink.grids.files.missing import (
    has_range_of_packed,
    is_marked,
    is_out_of_range,
    with_its_sign,
)
from gridlink.grids.mapped import LARGE, depend_on
from gridlink.grids.marks import as_numbers
from gridlink.util.file_versions import Version, file_version
from gridlink.util.wording import suggestion

MAX_CELLS = 50_000_000
MAX_VALUES = 300_000_000
"""The most values read from one variable."""
MAX_TEXT = 1_000_000
BATCH = 1 << 17
"""The rows that are read at once of a long variable."""

_LIBRARY = threading.RLock()
"""The netCDF library is not thread-safe, and its wrapper releases the GIL."""

_LIBRARY_ERRORS = (OSError, RuntimeError, ValueError, TypeError, AttributeError, LookupError)


def listing(names: Iterable[str], most: int = 8) -> str:
    """Names for a message."""
    quoted = [f'"{name}"' for name in names]
    return ", ".join(quoted[:most]) + (", …" if len(quoted) > most else "")


class File:
    """The root group of an open file."""

    def __init__(self, path: Path, dataset: netCDF4.Dataset) -> None:
        self.path = path
        self._dataset = dataset
        self._variables: dict[str, Any] = dataset.variables
        self._attributes: dict[str | None, dict[str, Any]] = {}
        self.names = list(self._variables)
        self.groups = list(dataset.groups)
        dataset.set_auto_maskandscale(False)
        dataset.set_auto_chartostring(False)

    def __contains__(self, name: str) -> bool:
        return name in self._variables

    def error(self, message: str) -> ConfigError:
        return ConfigError(f"{self.path}: {message}")

    def dimensions(self, name: str) -> tuple[str, ...]:
        with _reading(self.path):
            return tuple(self._variable(name).dimensions)

    def shape(self, name: str) -> tuple[int, ...]:
        with _reading(self.path):
            return tuple(self._variable(name).shape)

    def sizes(self, name: str) -> dict[str, int]:
        return dict(zip(self.dimensions(name), self.shape(name), strict=True))

    def length(self, dimension: str) -> int | None:
        with _reading(self.path):
            found = self._dataset.dimensions.get(dimension)
            return None if found is None else len(found)

    def dtype(self, name: str) -> np.dtype[Any]:
        """The stored type; `object` for strings and user-defined types."""
        datatype = self._variable(name).datatype
        return datatype if isinstance(datatype, np.dtype) else np.dtype(object)

    def is_numeric(self, name: str) -> bool:
        return self.dtype(name).kind in "iuf"

    def is_time(self, dimension: str) -> bool:
        if re.match(r"(valid_)?time|t$|record$", dimension, re.IGNORECASE):
            return True
        return dimension in self and " since " in self.text(dimension, "units").lower()

    def attribute(self, name: str | None, key: str) -> Any:
        """An attribute of a variable, or with None of the file. None if there is none."""
        if name not in self._attributes:
            owner = self._dataset if name is None else self._variable(name)
            with _reading(self.path), hdf5.watched(self.path):
                self._attributes[name] = {key: owner.getncattr(key) for key in owner.ncattrs()}
        return self._attributes[name].get(key)

    def text(self, name: str | None, key: str) -> str:
        """An attribute as text, empty if there is none."""
        value = self.attribute(name, key)
        if isinstance(value, list):
            value = " ".join(map(str, value))
        return value.strip() if isinstance(value, str) else ""

    def number(self, name: str | None, key: str, default: float) -> float:
        """An attribute as one number, even if it was written as text."""
        value = self.attribute(name, key)
        if value is None:
            return default
        numbers = as_numbers(value)
        if numbers.size != 1 or not np.isfinite(numbers[0]):
            raise self.error(f'the attribute "{name or ""}:{key}" is not a number.')
        return float(numbers[0])

    def numbers(
        self,
        name: str,
        at: Mapping[str, int | slice] | None = None,
        *,
        valid_range: bool = False,
        as_field: bool = False,
    ) -> Floats:
        """A variable, unpacked, with NaN where it is missing. `at` picks from its dimensions.

        Valid ranges apply only on request: those of coordinates are often stale or rounded inwards.
        Only a field is unpacked in single precision. A grid's digest depends on its every bit.
        """
        if not self.is_numeric(name):
            raise self.error(f'"{name}" does not hold numbers.')
        attribute = partial(self.attribute, name)
        stored = with_its_sign(self._read(name, at or {}, MAX_VALUES), attribute)
        missing = is_marked(stored, attribute)
        if valid_range:
            is_out = is_out_of_range(stored, attribute)
            if as_field and has_range_of_packed(stored, attribute) and (is_out & ~missing).any():
                raise self.error(
                    f'"{name}" has values outside its valid range, which is in short integers and '
                    "so may be left from before they were unpacked. Remove valid_range, valid_min "
                    "and valid_max, or if they are meant, give them as floats."
                )
            missing = missing | is_out

        scale, offset = self.number(name, "scale_factor", 1), self.number(name, "add_offset", 0)
        if (scale, offset) != (1, 0):
            is_single = as_field and self._unpacks_to_single(name)
            stored = np.asarray(stored.astype("f4" if is_single else "f8") * scale + offset)
        values = stored.astype(np.float64, copy=False)
        if missing.any():
            values[missing] = np.nan
        return values

    def batches(self, name: str) -> list[slice]:
        """Along its first dimension. A compressed chunk is read whole in any case."""
        if (size := math.prod(self.shape(name))) > MAX_VALUES:
            raise self.error(f'"{name}" has {size:,} values; the limit is {MAX_VALUES:,}.')
        with _reading(self.path):
            chunk = self._variable(name).chunking()
        step = max(BATCH, chunk[0]) if isinstance(chunk, list) else BATCH
        return [slice(at, at + step) for at in range(0, self.shape(name)[0], step)]

    def along(self, name: str, batch: slice) -> dict[str, slice]:
        return {self.dimensions(name)[0]: batch}

    def integers(self, name: str, at: Mapping[str, slice] | None = None) -> Ints:
        values = self.numbers(name, at)
        values[np.isnan(values)] = -1
        if (values != np.rint(values)).any() or (abs(values) > 2**53).any():
            raise self.error(f'"{name}" must hold whole numbers.')
        return values.astype(np.int64)

    def strings(self, name: str) -> list[str]:
        """A variable of strings, or of characters along its last dimension."""
        with hdf5.watched(self.path):
            stored = np.atleast_1d(self._read(name, {}, MAX_TEXT))
        if stored.dtype.kind != "S":
            return [str(item).strip() for item in stored.ravel()]
        rows = stored.reshape(-1, stored.shape[-1])
        return [os.fsdecode(row.tobytes().partition(b"\0")[0]).strip() for row in rows]

    def check_cells(self, count: int) -> None:
        if count > MAX_CELLS:
            raise self.error(f"the grid has {count:,} cells; the limit is {MAX_CELLS:,}.")
        if count == 0:
            raise self.error("the grid has no cells.")

    def _unpacks_to_single(self, name: str) -> bool:
        """In CF, values have the type of their `scale_factor`. Mixed types follow xarray."""
        scale, offset = (self.attribute(name, key) for key in ("scale_factor", "add_offset"))
        fits = isinstance(offset, np.float32) and np.can_cast(self.dtype(name), np.float32)
        return isinstance(scale, np.float32) and (offset is None or fits)

    def _variable(self, name: str) -> Any:
        if name not in self:
            raise self.error(f'there is no variable "{name}". {suggestion(name, self.names)}')
        return self._variables[name]

    def _read(self, name: str, at: Mapping[str, int | slice], limit: int) -> NDArray[Any]:
        dimensions = self.dimensions(name)
        shape = [n for d, n in zip(dimensions, self.shape(name), strict=True) if d not in at]
        if math.prod(shape) > limit:
            raise self.error(f'"{name}" has {math.prod(shape):,} values; the limit is {limit:,}.')
        if 0 in self.shape(name):
            raise self.error(f'"{name}" is empty.')
        with _reading(self.path):
            index = tuple(at.get(dimension, slice(None)) for dimension in dimensions)
            return np.asarray(self._variables[name][index or ...])


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except _LIBRARY_ERRORS as error:
        cause = getattr(error, "strerror", None) or error
        lock = ", or another program has it open for writing" if "HDF error" in str(cause) else ""
        raise ConfigError(
            f"{path}: the file is damaged or cut short ({cause}){lock}. Copy or write it again."
        ) from error


@lru_cache(64)
def _check_heaps(path: Path, _version: Version) -> None:
    """It reads megabytes, and a map is opened several times for each tile of a plan."""
    with path.open("rb") as stream:
        hdf5.check_heaps(stream, os.fstat(stream.fileno()).st_size)


def _check_format(path: Path) -> classic.Image | None:
    """Returns what to open in place of the file, if the library would misread that."""
    try:
        if not path.is_file():
            problem = "this is not a regular file" if path.exists() else "there is no such file"
            raise ConfigError(f"{path}: {problem}.")
        length = path.stat().st_size
        with path.open("rb") as stream:
            magic = stream.read(4)
            if magic in (b"CDF\1", b"CDF\2", b"CDF\5"):
                with _reading(path):
                    return classic.check(stream, magic[3], length)
            if hdf5.is_hdf5(stream):
                with _reading(path):
                    if length < LARGE:  # It may be rewritten within one tick of the clock.
                        hdf5.check_heaps(stream, length)
                    else:
                        _check_heaps(path, file_version(path))
                return None
    except OSError as error:
        raise ConfigError(f"{path}: cannot be read: {error.strerror}.") from error
    known = {
        b"": "it is empty",
        b"\x1f\x8b\x08": "it is compressed: gunzip it",
        b"BZh": "it is compressed: bunzip2 it",
        b"PK\3": "it is a ZIP archive: unzip it",
        b"<!D": "it is a web page, as a failed download leaves",
        b"GRI": "it is GRIB: convert it with `cdo -f nc copy`",
        b"net": "it looks like CDL text: convert it with ncgen",
        b"ver": "it looks like a Git LFS pointer: fetch the file itself",
    }
    hint = f" ({known[magic[:3]]})" if magic[:3] in known else ""
    raise ConfigError(f"{path}: this is not a netCDF file{hint}.")


@contextmanager
def open_file(path: str | os.PathLike[str]) -> Iterator[File]:
    """Open a local netCDF file. Other threads' files wait until it is closed."""
    path = Path(path)
    depend_on(path)
    dataset = _opened(path)
    with _LIBRARY, np.errstate(all="ignore"):
        try:
            yield File(path, dataset)
        except MemoryError as error:
            raise ConfigError(f"{path}: there is not enough memory to read this file.") from error
        finally:
            with _reading(path):
                dataset.close()


def _opened(path: Path) -> netCDF4.Dataset:
    """The library has one error for damage and for a lock, which may be gone a moment later."""
    began, is_last = time.monotonic(), False
    while True:
        image: Any = _check_format(path)
        try:
            with _LIBRARY, np.errstate(all="ignore"), _reading(path), hdf5.watched(path):
                # The path is absolute, so it is never taken for a URL.
                return netCDF4.Dataset(path.resolve(), memory=image)
        except ConfigError:
            if not (was_locked := hdf5.await_writer(path, began)) and is_last:
                raise
            is_last = not was_locked
