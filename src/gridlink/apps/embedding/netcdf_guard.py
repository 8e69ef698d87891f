"""Keeps Python's netCDF library apart from the model's.

The dynamic linker prefers symbols that the program already has. In a model that links netCDF or
HDF5, netCDF4 would call into the model's version instead of its own, and crash on the first file.
Importing netCDF4 also names its plugins in the environment, where the model's HDF5 would find them.
"""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import PathFinder

_PLUGINS = b"HDF5_PLUGIN_PATH"


class NetcdfGuard:
    """An import hook that finds nothing, but opens netCDF4's extension before Python does."""

    def __init__(self) -> None:
        self._models_plugins: bytes | None = None

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> None:
        if name not in ("netCDF4", "netCDF4._netCDF4"):
            return
        import ctypes

        program = ctypes.CDLL(None)
        if name == "netCDF4":
            program.getenv.restype = ctypes.c_char_p  # os.environ misses what the model has set.
            self._models_plugins = program.getenv(_PLUGINS)
        elif spec := PathFinder.find_spec(name, path):
            # Only where it is needed: deep binding also hides a model's own malloc from netCDF.
            has_own = hasattr(program, "nc_open") or hasattr(program, "H5open")
            library = ctypes.CDLL(spec.origin, os.RTLD_NOW | os.RTLD_DEEPBIND * has_own)
            library.nc_initialize()  # It reads the variable now, and not again.
            if self._models_plugins is None:
                os.environb.pop(_PLUGINS, None)
            else:
                os.environb[_PLUGINS] = self._models_plugins


def install() -> None:
    sys.meta_path.insert(0, NetcdfGuard())
