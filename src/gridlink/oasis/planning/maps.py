"""Map files in SCRIP's layout, which OASIS applies just as they are written."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.oasis import netcdf
from gridlink.oasis.entries import Entry


class Links(NamedTuple):
    """Cells count from 0."""

    targets: Ints
    sources: Ints
    weights: Floats
    """(links, sets). Each set after the first multiplies one of a put's further arrays."""

    @classmethod
    def copying(cls, size: int) -> "Links":
        return cls(np.arange(size), np.arange(size), np.ones((size, 1)))

    @property
    def sets(self) -> int:
        return int(self.weights.shape[1])

    def where(self, kept: Bools | Ints) -> "Links":
        return Links(self.targets[kept], self.sources[kept], self.weights[kept])

    def joined(self, other: "Links") -> "Links":
        """`other` may have fewer sets."""
        weights = np.pad(other.weights, ((0, 0), (0, self.sets - other.sets)))
        return Links(
            np.append(self.targets, other.targets),
            np.append(self.sources, other.sources),
            np.concatenate([self.weights, weights]),
        )

    def stacked(self, size: int) -> "Links":
        """With one set, for sources that are a put's arrays of this size laid end to end."""
        sources = self.sources[:, None] + size * np.arange(self.sets)
        flat = Links(self.targets.repeat(self.sets), sources.ravel(), self.weights.reshape(-1, 1))
        return flat.where(flat.weights[:, 0] != 0)


def find_map(entry: Entry, home: Path) -> Path | None:
    """OASIS3-MCT 4.0 left the number of neighbours out of the name, and 5.2 reads that too."""
    paths = [home / entry.map_file]
    if entry.scrip and entry.scrip.neighbours and not entry.mapping:
        paths.append(home / f"{entry.map_file.rpartition('_')[0]}.nc")
    return next(filter(Path.exists, paths), None)


def read_map(path: Path, sizes: tuple[int, int], drops_bad_links: bool) -> Links:
    """`sizes` are the source grid's and the target's."""
    with netcdf.reading(path) as file:
        for name in ("dst_address", "src_address", "remap_matrix"):
            if name not in file.variables:
                raise ConfigError(f"{path.name} has no {name}, so it is no map in SCRIP's layout.")
        for side, size in zip(("src_grid_size", "dst_grid_size"), sizes, strict=True):
            if side in file.dimensions and (stated := len(file.dimensions[side])) != size:
                raise ConfigError(
                    f"{path.name} has {side} = {stated}, but the model has {size} cells. Is it "
                    "the map of other grids, or of the other direction?"
                )
        targets, sources = (file[f"{side}_address"][:].astype("i8") - 1 for side in ("dst", "src"))
        weights = file["remap_matrix"][:].astype(np.float64)
    links = Links(targets, sources, weights[:, None] if weights.ndim == 1 else weights)
    if not np.isfinite(weights).all():
        raise ConfigError(f"{path.name} has a weight that is not a finite number.")
    exists = (sources >= 0) & (sources < sizes[0]) & (targets >= 0) & (targets < sizes[1])
    if not drops_bad_links and (bad := ~exists & links.weights.any(axis=1)).any():
        at = bad.argmax()
        raise ConfigError(
            f"link {at + 1} of {path.name} goes from cell {sources[at] + 1} to {targets[at] + 1}, "
            f"but the grids have {sizes[0]} and {sizes[1]}. To drop such links, set $NWGTOPT to "
            "ignore_bad_index."
        )
    return links.where(exists)


def store_map(file: netcdf.Dataset, links: Links, sizes: tuple[int, int], method: str) -> None:
    file.setncatts({"conventions": "SCRIP", "map_method": method, "history": "Made by Gridlink"})
    file.createDimension("src_grid_size", sizes[0])
    file.createDimension("dst_grid_size", sizes[1])
    netcdf.store(file, "src_address", links.sources.astype("i4") + 1, ["num_links"])
    netcdf.store(file, "dst_address", links.targets.astype("i4") + 1, ["num_links"])
    netcdf.store(file, "remap_matrix", links.weights, ["num_links", "num_wgts"])
