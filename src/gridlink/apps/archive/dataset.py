"""Opens a netCDF file in any folder. The library misreads backslashes, and bytes outside UTF-8."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import netCDF4


@contextmanager
def dataset(file: Path, mode: Literal["r", "r+", "w"] = "r") -> Iterator[netCDF4.Dataset]:
    """Its values are as they are stored. A new file is netCDF-4."""
    folder = os.open(file.parent, os.O_RDONLY | os.O_DIRECTORY)
    try:
        path = f"/proc/self/fd/{folder}/{file.name}"
        with netCDF4.Dataset(path, mode, format="NETCDF4_CLASSIC") as opened:
            opened.set_auto_maskandscale(False)
            opened.set_auto_chartostring(False)
            yield opened
    finally:
        os.close(folder)
