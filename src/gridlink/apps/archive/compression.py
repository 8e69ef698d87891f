"""Turns a whole draft into netCDF-4, compressed without loss."""

import os
from pathlib import Path

import netCDF4
import numpy as np

from gridlink.apps.archive.layout import Layout


class Compressor:
    """The coordinates may be ten times a field, so they are compressed once for all files."""

    def __init__(self) -> None:
        self._openings: dict[Layout, bytes] = {}

    def compressed(self, draft: Path, layout: Layout) -> Path:
        """Another file beside the draft, on disk. The same draft always gives the same bytes."""
        small = draft.with_name(f"{draft.name}.small")
        with small.open("wb") as file:
            # The library cannot tell of a full disk, so first make sure of the room.
            os.posix_fallocate(file.fileno(), 0, draft.stat().st_size)
            try:
                self._write(draft, small, layout)
            finally:
                # Drafts may be removed at any moment, and the library would make this one anew.
                if not os.path.samestat(os.fstat(file.fileno()), small.stat()):
                    raise FileNotFoundError(small)
            os.fsync(file.fileno())
        return small

    def _write(self, draft: Path, small: Path, layout: Layout) -> None:
        with netCDF4.Dataset(draft) as source:
            source.set_auto_maskandscale(False)
            if layout not in self._openings:
                _write_opening(source, small)
                self._openings[layout] = small.read_bytes()
            small.write_bytes(self._openings[layout])
            with netCDF4.Dataset(small, "r+") as target:
                target.set_auto_maskandscale(False)
                for name, variable in source.variables.items():
                    if "time" in variable.dimensions:
                        for plane in np.ndindex(variable.shape[:-2] or (1,)):
                            target[name][plane] = variable[plane]


def _write_opening(source: netCDF4.Dataset, path: Path) -> None:
    """All but the record. A chunk of a field is at most two-dimensional."""
    with netCDF4.Dataset(path, "w", format="NETCDF4_CLASSIC") as target:
        target.setncatts(source.__dict__)
        for name, dimension in source.dimensions.items():
            target.createDimension(name, None if dimension.isunlimited() else len(dimension))
        for name, old in source.variables.items():
            labels, is_fixed = dict(old.__dict__), "time" not in old.dimensions
            new = target.createVariable(
                name,
                old.dtype,
                old.dimensions,
                compression="zlib",
                complevel=1,
                chunksizes=None if is_fixed else (1,) * (old.ndim - 2) + old.shape[-2:],
                fill_value=labels.pop("_FillValue", None),
            )
            new.setncatts(labels)
            if is_fixed:
                new.set_auto_maskandscale(False)
                new[:] = old[:]
