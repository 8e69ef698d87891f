"""OASIS grid sets: grids.nc, masks.nc and areas.nc in one folder, each holding several grids."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from gridlink.grids.files.corners import from_centres
from gridlink.grids.files.masks import flags
from gridlink.grids.files.netcdf import File, listing, open_file
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, per_cell, table_shape
from gridlink.grids.files.units import read_degrees, steradians
from gridlink.grids.mapped import depend_on

OPTIONS = ("grid", "bounds")

GRIDS = "grids.nc"


def recognises(file: File) -> bool:
    return any(name.endswith((".lon", ".msk", ".srf")) for name in file.names)


def read(file: File, options: Options) -> Outline:
    grids = [name.removesuffix(".lon") for name in file.names if name.endswith(".lon")]
    if not grids:
        raise file.error(f"this holds no OASIS coordinates. Give {GRIDS}, or the folder.")
    grid = options.grid or grids[0]
    if grid not in grids or (len(grids) > 1 and not options.grid):
        raise file.error(f'the grids are {listing(grids)}. Choose with grid = "NAME".')

    names = (f"{grid}.lon", f"{grid}.lat")
    shape = table_shape(file, names[0])
    cells = shape[0] * shape[1]
    file.check_cells(cells)
    centres, units = read_degrees(file, options, *names, "degrees")
    if options.bounds and f"{grid}.clo" in file:
        if file.shape(f"{grid}.clo")[1:] != shape:
            raise file.error(f'"{grid}.clo" must have shape (corners, {shape[0]}, {shape[1]}).')
        (lon, lat), _ = read_degrees(file, options, f"{grid}.clo", f"{grid}.cla", units)
        corners = lon.reshape(-1, cells).T, lat.reshape(-1, cells).T
        outline = Outline((cells,) if 1 in shape else shape, corners=corners, centres=centres)
    else:
        outline = from_centres(file, names, centres)

    if options.own_mask:
        with _holder(file, f"{grid}.msk", "masks.nc") as masks:
            if masks is None:
                raise file.error(
                    f'there is no masks.nc with "{grid}.msk" beside it. Give mask_file = "FILE", '
                    f'mask = "{grid}.msk"; or give mask = false.'
                )
            outline.mask = np.equal(flags(masks, f"{grid}.msk", cells), 0)
    if options.own_area:
        with _holder(file, name := f"{grid}.srf", "areas.nc") as areas:
            if areas is not None:
                outline.area = steradians(areas, options, name, per_cell(areas, name, cells))
    return outline


@contextmanager
def _holder(grids: File, variable: str, sibling: str) -> Iterator[File | None]:
    """The file that holds a variable: the grids file itself, the one beside it, or none."""
    depend_on(path := grids.path.with_name(sibling))
    if variable in grids or not path.exists():
        yield grids if variable in grids else None
    else:
        with open_file(path) as file:
            yield file if variable in file else None
