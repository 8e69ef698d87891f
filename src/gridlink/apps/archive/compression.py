"""Turns a whole draft into netCDF-4, compressed without loss."""

import os
from contextlib import suppress
from pathlib import Path

import netCDF4
import numpy as np

from gridlink.apps.archive.dataset import dataset
from gridlink.apps.archive.layout import Layout
from gridlink.util.full_disk import FULL

_TRIES = 5
_OVERHEAD = 16 << 10
"""Bytes that each variable may take beyond its values."""


class Compressor:
    """The coordinates may be ten times a field, so they are compressed once for all files."""

    def __init__(self) -> None:
        self._openings: dict[Layout, bytes] = {}

    def compressed(self, draft: Path, layout: Layout) -> Path:
        """Another file beside the draft, on disk. The same draft always gives the same bytes.

        The library cannot tell of a full disk. So each try first makes sure of the room, and it is
        the next that tells if another writer took that meanwhile.
        """
        for _ in range(_TRIES - 1):
            with suppress(RuntimeError):
                return self._try(draft, layout)
        return self._try(draft, layout)

    def _try(self, draft: Path, layout: Layout) -> Path:
        small = draft.with_name(f"{draft.name}.small")
        size = draft.stat().st_size * 65 // 64 + _OVERHEAD * layout.most_variables
        small.unlink(missing_ok=True)  # The library keeps a file open that it failed to close.
        with small.open("wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, size)
                try:
                    self._write(draft, small, layout)
                except OSError as error:
                    if error.errno in FULL:
                        raise
                    raise RuntimeError(f"Cannot compress {draft.name}: {error}") from error
                finally:
                    # Drafts may be removed at any moment, and the library would make this anew.
                    if not os.path.samestat(os.fstat(file.fileno()), small.stat()):
                        raise FileNotFoundError(small)
                os.fsync(file.fileno())
            except Exception:
                file.truncate(0)
                raise
        return small

    def _write(self, draft: Path, small: Path, layout: Layout) -> None:
        with dataset(draft) as source:
            if layout not in self._openings:
                _write_opening(source, small)
                self._openings[layout] = small.read_bytes()
            small.write_bytes(self._openings[layout])
            with dataset(small, "r+") as target:
                for name, variable in source.variables.items():
                    if "time" in variable.dimensions:
                        for plane in np.ndindex(variable.shape[:-2] or (1,)):
                            target[name][plane] = variable[plane]


def _write_opening(source: netCDF4.Dataset, path: Path) -> None:
    """All but the record. A chunk of a field is at most two-dimensional."""
    with dataset(path, "w") as target:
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
