"""Keeps Python's netCDF library apart from the model's.

The dynamic linker prefers symbols that the program already has. In a model that links netCDF or
HDF5, netCDF4 would call into the model's version instead of its own, and crash on the first file.
"""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import PathFinder


class NetcdfGuard:
    """An import hook that finds nothing, but opens netCDF4's extension before Python does."""

    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None, target: object = None) -> None:
        if name != "netCDF4._netCDF4":
            return
        import ctypes

        program, spec = ctypes.CDLL(None), PathFinder.find_spec(name, path)
        # Only where it is needed: deep binding also hides a model's own malloc from the library.
        if spec and (hasattr(program, "nc_open") or hasattr(program, "H5open")):
            ctypes.CDLL(spec.origin, os.RTLD_NOW | os.RTLD_DEEPBIND)


def install() -> None:
    sys.meta_path.insert(0, NetcdfGuard())
