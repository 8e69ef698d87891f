"""The region of a large grid that a stand-in puts, and its note of that in the run's folder."""

import hashlib
import math
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec import DecodeError, Struct, json

from gridlink.config.quantities import neighbourhood
from gridlink.config.spec import InputSpec
from gridlink.grids import edges
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.util.durable import write_whole

LARGE = 1 << 20
"""A grid of fewer cells is put whole."""
MARGIN = 4
"""The source cells that are put around the readers' own: more than any method's stencil."""
_ROUNDING = 1e-4
"""In degrees. A smaller overlap comes from edges in single precision."""

Box = tuple[float, float, float, float]
"""West, east, south and north, in degrees."""


class Region(Struct, frozen=True):
    outside: list[Box]
    """The parts of the grid that are not put."""
    stencil: tuple[float, float]
    """How far beyond its cells a reader may need sources, in degrees of longitude and latitude."""
    edges: str
    """A digest of the grid's edges."""

    def serves(self, read: InputSpec, cells: Cells) -> bool:
        """Whether a reader with these cells gets what the whole grid would give it."""
        if not len(cells := cells.unmasked()):
            return True
        is_own_grid = cells.rectilinear and _digest(cells) == self.edges
        if needs_whole_grid(read) and not is_own_grid:
            return False
        is_plain = all(field.method == "conservative" for field in read.fields.values())
        across, up = (0, 0) if is_own_grid or is_plain else self.stencil
        boxes = cells.boxes() + np.array([-across, across, -up, up])
        return not any(_any_overlaps(boxes, box) for box in self.outside)


class RegionNote(Struct, frozen=True):
    command: str
    """The stand-in's. A model may take its place."""
    by_grid: dict[str, Region]


def needs_whole_grid(read: InputSpec) -> bool:
    """Whether the input may use sources that lie far from its cells."""
    methods = (field.method for field in read.fields.values())
    return bool(
        read.weights
        or read.budget
        or read.fills_nearest
        or read.strays != "drop"
        or any(method == "nearest" or neighbourhood(method) for method in methods)
    )


def regions_of(held: Mapping[str, Cells]) -> dict[str, Region]:
    """By grid, for those of which a stand-in holds only some rows and columns."""
    found = {}
    for name, cells in held.items():
        size = math.prod(cells.shape)
        if not (cells.rectilinear and size >= LARGE and 0 < 4 * len(cells) < size):
            continue
        rows, columns = map(np.unique, cells.rows_and_columns())
        if len(rows) * len(columns) != len(cells):  # They are those of a model that it replaces.
            continue
        (west, east), (south, north) = ((e.min(), e.max()) for e in (cells.lon, cells.lat))
        outside = [(*gap, south, north) for gap in _gaps(cells.lon, columns)]
        outside += [(west, east, *gap) for gap in _gaps(cells.lat, rows)]
        across, up = ((MARGIN - 1) * float(abs(np.diff(e)).max()) for e in (cells.lon, cells.lat))
        boxes = [(float(w), float(e), float(s), float(n)) for w, e, s, n in outside]
        found[name] = Region(boxes, (across, up), _digest(cells))
    return found


def write_note(folder: Path, component: str, note: RegionNote) -> None:
    if note.by_grid and note != read_note(folder, component):
        write_whole(_file(folder, component), json.encode(note), 0o666)
    elif not note.by_grid and _file(folder, component).exists():
        _file(folder, component).unlink(missing_ok=True)


def read_note(folder: Path, component: str) -> RegionNote | None:
    """The stand-in writes a damaged note again when it next joins."""
    if (file := _file(folder, component)).exists():  # A rank may have no descriptor to spare.
        with suppress(FileNotFoundError, DecodeError):
            return json.decode(file.read_bytes(), type=RegionNote)
    return None


def _file(folder: Path, component: str) -> Path:
    return folder / f"{component}.region"


def _gaps(along: Floats, held: Ints) -> list[tuple[float, float]]:
    """The stretches of an axis with these edges that lie outside the rows or columns `held`."""
    low, high = edges.intervals(along)
    others = np.setdiff1d(np.arange(len(low)), held)
    runs = np.split(others, np.flatnonzero(np.diff(others) > 1) + 1)
    return [(low[run].min(), high[run].max()) for run in runs if len(run)]


def _any_overlaps(boxes: Floats, other: Box) -> bool:
    west, east, south, north = boxes.T
    begin = (west - other[0]) % 360
    across = (begin < other[1] - other[0] - _ROUNDING) | (begin + east - west > 360 + _ROUNDING)
    return bool((across & (south < other[3] - _ROUNDING) & (north > other[2] + _ROUNDING)).any())


def _digest(cells: Cells) -> str:
    return hashlib.sha256(cells.lon.tobytes() + b"/" + cells.lat.tobytes()).hexdigest()
