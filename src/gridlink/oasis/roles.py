"""Each component's role in the run, and the arrays that its ranks look their own cells up in."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.oasis.entries import Entry


class Store:
    """A folder in the run's. Ranks map its arrays, so that a machine holds each only once."""

    def __init__(self, run_folder: Path) -> None:
        self.path = run_folder.absolute() / "oasis"

    def keep(self, array: NDArray[Any]) -> str:
        """Gives the name under which it is kept."""
        array = np.ascontiguousarray(array)
        hasher = xxhash.xxh3_128(f"{array.dtype}{array.shape}".encode())
        hasher.update(array.data)
        if not (path := self.path / f"{hasher.hexdigest()}.npy").exists():
            np.save(path, array)
        return path.name

    def __getitem__(self, name: str) -> NDArray[Any]:
        return np.asarray(np.load(self.path / name, mmap_mode="r"))

    def note_origin(self, entry: Entry, origin: int) -> None:
        """For a sender whose clock's origin is not 0, before its first put."""
        (self.path / f"origin-{entry.number}" / str(origin)).mkdir(parents=True, exist_ok=True)

    def origins(self, entry: Entry) -> set[int]:
        return {int(note.name) for note in (self.path / f"origin-{entry.number}").glob("*")} or {0}

    def remove(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)  # NFS keeps a file that a rank has mapped.


class Domain(Struct, frozen=True, kw_only=True):
    """One of the grids that a component joins with."""

    partition: str
    copies: int
    """How often it holds the partition, end to end. With 0 it is one cell, for global sums."""
    shape: tuple[int, ...]
    parallels: bool
    extra: str = ""
    """In the store, if there are any: cells on no rank, which the team's root reads too."""
    arrays: tuple[str, ...]
    """In the store: the mask, longitudes, latitudes, and perhaps those of the centres."""
    areas: str = ""
    """In the store, if the model has its own."""

    @classmethod
    def of(cls, cells: Cells, partition: str, copies: int, store: Store) -> "Domain":
        arrays = cells.mask, cells.lon, cells.lat, cells.lon_centres, cells.lat_centres
        return cls(
            partition=partition,
            copies=copies,
            shape=cells.shape,
            parallels=bool(cells.parallels),
            arrays=tuple(store.keep(array) for array in arrays if array is not None),
            areas="" if cells.model_area is None else store.keep(cells.model_area),
        )

    def grid(self, store: Store) -> Grid:
        mask, lon, lat, *rest = (store[name] for name in self.arrays)
        centres = (rest[0], rest[1]) if rest else None
        areas = store[self.areas] if self.areas else None
        grid = Grid(self.shape, lon, lat, mask=mask, centres=centres, model_area=areas, angle=None)
        grid.parallels = self.parallels
        return grid


class Port(Struct, kw_only=True):
    """One component's end of an entry."""

    entry: Entry
    partition: str
    levels: dict[str, int]
    """By the model's name for each field."""
    names: dict[str, str]
    """The run's name for each."""
    shape: tuple[int, int]
    """Of a field in a file."""
    stream: str = ""
    """Its output or input. One that only writes or reads a file has none."""
    begins_at_zero: bool = False
    """Whether its times must be the run's, since native components go by those."""
    map_file: str = ""
    """If the target reads through one, as a native one does not."""
    sets: int = 1
    """How many arrays of a put its map takes."""
    raw_stream: str = ""
    """A second output, if the target needs masked cells or further arrays."""
    sums_stream: str = ""
    """The output or input of the integrals that CONSERV keeps."""
    unmasked: str = ""
    """In the store, for CONSERV, CHECKIN and CHECKOUT."""
    areas: str = ""
    area: float = 0.0
    extra: str = ""
    """As its domain's."""
    has_odd_areas: bool = False
    """Whether areas.nc has some for its grid, which a native component's input cannot use."""
    why_placeless: str = ""


class Role(Struct, kw_only=True):
    name: str
    """The component's in the run."""
    ranks: list[int]
    """The model's ranks that have cells. Only these join the run."""
    teams: dict[str, list[int]]
    """Those of each partition."""
    owners: dict[str, str]
    """For each partition, in the store: the rank whose value of each cell counts."""
    domains: dict[str, Domain] = {}
    sends: list[Port] = []
    receives: list[Port] = []
