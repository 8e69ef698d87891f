"""A large grid of polygons, which one rank reads for all, and leaves in the run's folder.

Every rank maps that file, and touches only the blocks that have its own cells. The file is a
header's length and hash, the header, and the arrays. It can always be made again, so one that is
outdated or damaged is passed over. See journal/mapped-grids.md.
"""

import fcntl
import math
import mmap
import os
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np
import xxhash

from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.util.file_versions import Version, file_version
from gridlink.util.own_files import PRIVATE

LARGE = 16 << 20
"""Bytes of a grid's file. Each rank reads a smaller one for itself."""
SETTLED = 2.0
"""Seconds. A file that changed more lately could change again without a new time."""
_BLOCK = 1 << 12
_PREFIX = 16
_ARRAYS = ("lon", "lat", "lon_centres", "lat_centres", "model_area", "angle")

_run: ContextVar[Path | None] = ContextVar("run", default=None)
_sources: ContextVar[dict[bytes, Version] | None] = ContextVar("sources", default=None)
_one_thread = threading.Lock()
"""A process's threads share its locks on files."""


class Whole(Protocol):
    parallels: bool
    radius: float

    @property
    def digest(self) -> str: ...

    @property
    def is_rectilinear(self) -> bool: ...

    def cells(self) -> Cells: ...


G = TypeVar("G", bound=Whole)


class Header(msgspec.Struct, frozen=True):
    sources: dict[bytes, Version]
    """The files that were read or looked for."""
    arrays: dict[str, tuple[int, ...]] = {}
    """Their shapes. A rectilinear grid is small, and has none."""
    shape: tuple[int, ...] = ()
    digest: str = ""
    parallels: bool = False
    mask_bits: bytes = b""
    hashes: list[int] = []
    radius: float = EARTH_RADIUS


class Mapped:
    def __init__(self, path: Path, header: Header, arrays: dict[str, Floats]) -> None:
        self._path, self.header, self.arrays = path, header, arrays
        self._unchecked = np.ones(len(header.hashes), bool)

    def is_sound(self, index: Ints | None) -> bool:
        """For these cells, or all. If not, the file is removed."""
        wanted = self._unchecked.copy()
        if index is not None:
            wanted &= np.bincount(index // _BLOCK, minlength=len(wanted)) > 0
        for block in np.flatnonzero(wanted).tolist():
            if _hash(self.arrays, block) != self.header.hashes[block]:
                with suppress(OSError):
                    self._path.unlink()
                return False
        self._unchecked &= ~wanted
        return True


@contextmanager
def for_run(folder: Path) -> Iterator[None]:
    """Outside this, the run is the one that GRIDLINK_RUN names."""
    token = _run.set(folder)
    try:
        yield
    finally:
        _run.reset(token)


def depend_on(path: Path) -> None:
    """Readers call this before they open a file, or look for one."""
    if (sources := _sources.get()) is not None:
        seen = sources.setdefault(os.fsencode(path), file_version(path))
        age = time.time() - seen[1] / 1e9 if seen else SETTLED
        time.sleep(min(max(0, SETTLED - age), SETTLED))


def read_once(path: Path, options: Mapping[str, Any], read: Callable[[], G]) -> G | Mapped:
    """A rank that cannot use the run's folder gets the whole grid."""
    grid, run = None, _run.get() or os.environ.get("GRIDLINK_RUN")
    with suppress(OSError):
        if run and _size(path) >= LARGE and Path(run, "run.json").exists():
            key = ascii((__file__, os.path.abspath(path), sorted(options.items())))
            place = Path(run, "grids", xxhash.xxh3_128_hexdigest(key.encode())).absolute()
            if not (found := _open(place)):
                with _one_thread, _turn(place) as is_first:
                    if is_first and not _open(place):
                        place.unlink(missing_ok=True)
                        grid, sources = _read_noting_sources(read)
                        _write(place, grid, sources)
                found = _open(place)
            if found and found.arrays:
                return found
    return grid or read()


def _size(path: Path) -> int:
    """A folder or a mosaic stands for the files beside it."""
    if path.is_dir() or path.name.endswith("mosaic.nc"):
        return sum(f.stat().st_size for f in (path if path.is_dir() else path.parent).glob("*.nc"))
    return path.stat().st_size


@contextmanager
def _turn(place: Path) -> Iterator[bool]:
    """True for one process. The others wait for it, and then go on together."""
    place.parent.mkdir(PRIVATE, exist_ok=True)
    with open(place.with_suffix(".lock"), "a+b") as lock:
        is_first = True
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            fcntl.lockf(lock, fcntl.LOCK_SH)
            is_first = False
        yield is_first


def _read_noting_sources(read: Callable[[], G]) -> tuple[G, dict[bytes, Version]]:
    sources: dict[bytes, Version] = {}
    token = _sources.set(sources)
    try:
        depend_on(Path(__file__))  # Another release may read the files otherwise.
        return read(), sources
    finally:
        _sources.reset(token)


def _write(place: Path, grid: Whole, sources: dict[bytes, Version]) -> None:
    """It never replaces a file, since other machines may have mapped that."""
    header, arrays = Header(sources), {}
    if not grid.is_rectilinear:
        cells = grid.cells()
        found = {name: getattr(cells, name) for name in _ARRAYS}
        arrays = {n: np.ascontiguousarray(a, "<f8") for n, a in found.items() if a is not None}
        shapes = {name: array.shape for name, array in arrays.items()}
        hashes = [_hash(arrays, block) for block in range(math.ceil(len(cells) / _BLOCK))]
        bits = np.packbits(cells.mask).tobytes()
        header = Header(
            sources, shapes, cells.shape, grid.digest, grid.parallels, bits, hashes, grid.radius
        )
    head = msgspec.msgpack.encode(header)
    draft = place.with_suffix(f".{os.uname().nodename}.draft")
    try:
        draft.unlink(missing_ok=True)
        with open(draft, "xb") as file:
            file.write(len(head).to_bytes(8, "little") + xxhash.xxh3_64_digest(head))
            file.writelines([head, bytes(-len(head) % 8), *(a.data for a in arrays.values())])
        os.link(draft, place)
    finally:
        draft.unlink(missing_ok=True)


def _open(place: Path) -> Mapped | None:
    with suppress(FileNotFoundError, ValueError, msgspec.DecodeError), open(place, "rb") as file:
        content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        end = _PREFIX + int.from_bytes(content[:8], "little")
        if end > len(content) or xxhash.xxh3_64_digest(content[_PREFIX:end]) != content[8:_PREFIX]:
            return None
        header, arrays = msgspec.msgpack.decode(content[_PREFIX:end], type=Header), {}
        offset = end + -end % 8
        for name, shape in header.arrays.items():
            arrays[name] = np.frombuffer(content, "<f8", math.prod(shape), offset).reshape(shape)
            offset += arrays[name].nbytes
        sources = {os.fsdecode(path): seen for path, seen in header.sources.items()}
        if all(file_version(path) == seen for path, seen in sources.items()):
            return Mapped(place, header, arrays)
    return None


def _hash(arrays: Mapping[str, Floats], block: int) -> int:
    hasher = xxhash.xxh3_64()
    for array in arrays.values():
        hasher.update(array[block * _BLOCK : (block + 1) * _BLOCK].data)
    return hasher.intdigest()
