"""A large grid, which one rank reads for all, and leaves in the run's folder.

Every rank fetches from that copy only the blocks that have its own cells. It can always be made
again, so one that is outdated or damaged is passed over. See journal/mapped-grids.md.
"""

import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.block_file import BlockFile, made_once, writing
from gridlink.grids.cells import Cells
from gridlink.grids.digest import digest_of
from gridlink.grids.repeats import repeated
from gridlink.util.file_versions import Version, file_version

FOLDER = "grids"
"""In the run's folder."""
LARGE = 16 << 20
"""Bytes of a grid's file. Each rank reads a smaller one for itself."""
SETTLED = 2.0
"""Seconds. A file that changed more lately could change again without a new time."""
_ARRAYS = ("lon", "lat", "lon_centres", "lat_centres", "model_area", "angle")

_run: ContextVar[Path | None] = ContextVar("run", default=None)
_sources: ContextVar[dict[bytes, Version] | None] = ContextVar("sources", default=None)


class Whole(Protocol):
    parallels: bool
    radius: float

    @property
    def digest(self) -> str: ...

    @property
    def is_rectilinear(self) -> bool: ...

    @property
    def is_of_points(self) -> bool: ...

    def cells(self) -> Cells: ...


G = TypeVar("G", bound=Whole)


class Header(msgspec.Struct, frozen=True):
    sources: dict[bytes, Version] = {}
    """The files that were read or looked for."""
    origin: bytes = b""
    """For a grid that was not read from files: it differs whenever the grid may."""
    shape: tuple[int, ...] = ()
    digest: str = ""
    parallels: bool = False
    mask_bits: bytes = b""
    radius: float = EARTH_RADIUS
    lines: dict[str, list[float]] = {}
    """A rectilinear grid's edges, and any centres."""


Mapped = BlockFile[Header]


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

    def make() -> None:
        nonlocal grid
        grid, sources = _read_noting_sources(read)
        _write(place, grid, sources)

    with suppress(OSError):
        if run and _size(path) >= LARGE and Path(run, "run.json").exists():
            place = place_of(Path(run), os.path.abspath(path), sorted(options.items()))
            if (found := made_once(place, partial(open_copy, place), make)) and found.shapes:
                return found
    return grid or read()


def place_of(run: Path, *key: object) -> Path:
    name = xxhash.xxh3_128_hexdigest(ascii((__file__, *key)).encode())
    return (run / FOLDER / name).absolute()


def open_copy(place: Path, origin: bytes = b"") -> Mapped | None:
    """None unless it is up to date."""
    if (found := BlockFile.open(place, Header)) and found.header.origin == origin:
        sources = found.header.sources.items()
        if all(file_version(os.fsdecode(path)) == seen for path, seen in sources):
            return found
    return None


def write_batches(
    place: Path, origin: bytes, shape: tuple[int, ...], batches: Iterable[Cells]
) -> None:
    """A grid from all its cells in order. Each batch but the last has a multiple of 8."""
    first, size, bits = next(batches := iter(batches)), math.prod(shape), bytearray()
    shapes = {name: (size, *array.shape[1:]) for name, array in _arrays(first).items()}
    parallels, is_masked = bool(first.parallels), False
    axes = {name: getattr(first, name) for name in _ARRAYS if name not in shapes}
    lines = {name: axis.tolist() for name, axis in axes.items() if axis is not None}
    header = Header({}, origin, shape, "", parallels, bytes(math.ceil(size / 8)), lines=lines)
    with writing(place, shapes, header) as draft:
        for cells in chain([first], batches):
            for name, array in _arrays(cells).items():
                draft.append(name, array)
            bits += np.packbits(cells.mask).tobytes()
            is_masked |= not cells.mask.all()
        parts = {name: draft.content(name) for name in shapes}
        parts |= {name: iter([axes[name].tobytes()]) for name in lines}
        lon, lat, *extras = (parts.get(name, ()) for name in _ARRAYS)
        content = chain(lon, lat, [bytes(bits)] * is_masked, *extras)
        given = [name in parts for name in _ARRAYS[2:]]
        digest = digest_of(shape, first.rectilinear, given, parallels, content)
        draft.header = replace(header, digest=digest, mask_bits=bytes(bits))


def repeats_in(copy: Mapped, cells_at: Callable[[Ints], Cells]) -> Ints | None:
    """As `repeated`. One rank finds them for all. None if the run's folder cannot be used."""
    place = copy.path.with_name(f"{copy.header.digest}.repeats")

    def find() -> Ints | None:
        found = BlockFile.open(place, bytes)
        return np.frombuffer(found.header, "<i8") if found else None

    def make() -> None:
        index = repeated(math.prod(copy.header.shape), cells_at, place.parent)
        with writing(place, {}, index.astype("<i8").tobytes()):
            pass

    with suppress(OSError):
        return made_once(place, find, make)
    return None


def _size(path: Path) -> int:
    """A folder or a mosaic stands for the files beside it."""
    if path.is_dir() or path.name.endswith("mosaic.nc"):
        return sum(f.stat().st_size for f in (path if path.is_dir() else path.parent).glob("*.nc"))
    return path.stat().st_size


def _read_noting_sources(read: Callable[[], G]) -> tuple[G, dict[bytes, Version]]:
    sources: dict[bytes, Version] = {}
    token = _sources.set(sources)
    try:
        depend_on(Path(__file__))  # Another release may read the files otherwise.
        return read(), sources
    finally:
        _sources.reset(token)


def _write(place: Path, grid: Whole, sources: dict[bytes, Version]) -> None:
    """Edges and points are quickly read, so their copy is empty, and only says so."""
    header, arrays = Header(sources), {}
    if not (grid.is_rectilinear or grid.is_of_points):
        arrays = _arrays(cells := grid.cells())
        bits = np.packbits(cells.mask).tobytes()
        header = Header(sources, b"", cells.shape, grid.digest, grid.parallels, bits, grid.radius)
    with writing(place, {name: array.shape for name, array in arrays.items()}, header) as draft:
        for name, array in arrays.items():
            draft.append(name, array)


def _arrays(cells: Cells) -> dict[str, Floats]:
    """Those that have a row for each cell."""
    names = _ARRAYS[4 * cells.rectilinear :]
    return {name: array for name in names if (array := getattr(cells, name)) is not None}
