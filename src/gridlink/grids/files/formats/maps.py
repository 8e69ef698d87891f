"""The two grids inside a map file of SCRIP, ESMF or TempestRemap."""

from gridlink.grids.files.formats import scrip
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline

OPTIONS = ("grid",)

_SIDES = {"source": ("src_", "a"), "target": ("dst_", "b")}


def recognises(file: File) -> bool:
    return "remap_matrix" in file or all(name in file for name in ("row", "col", "S"))


def read(file: File, options: Options) -> Outline:
    if options.grid not in _SIDES:
        raise file.error('a map file holds two grids. Give grid = "source" or grid = "target".')
    prefix, side = _SIDES[options.grid]
    names = scrip.names(prefix)
    if "remap_matrix" not in file:
        names = names._replace(
            centres=(f"xc_{side}", f"yc_{side}"),
            corners=(f"xv_{side}", f"yv_{side}"),
            mask=f"mask_{side}",
            area=f"area_{side}",
        )
    if names.centres[0] not in file and names.corners[0] not in file:
        raise file.error("this map file holds weights but no grids.")
    return scrip.read(file, options, names)
