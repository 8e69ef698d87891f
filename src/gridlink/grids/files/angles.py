"""The direction of a grid's x axis, for models whose vectors follow the grid."""

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.units import spelling
from gridlink.grids.files.values import on_cells
from gridlink.grids.polygons import tangents, vectors


def read_angle(file: File, options: Options, outline: Outline) -> Floats | None:
    """Degrees anticlockwise from east, from a variable or along the rows; None for east itself."""
    if isinstance(options.angle, str):
        values = on_cells(file, options.angle, outline, same_file=True)
        units = spelling(file, options.angle)[:3]
        if units not in ("deg", "rad"):
            raise file.error(f'the units of "{options.angle}" must be degrees or radians.')
        return np.degrees(values) if units == "rad" else values
    if not options.angle or outline.edges is not None:
        return None
    if outline.centres is None or len(outline.shape) < 2 or outline.shape[-1] < 3:
        raise file.error('angle = true needs rows of cells with centres. Give angle = "NAME".')
    lon, lat = (values.reshape(outline.shape) for values in outline.centres)
    along = np.gradient(vectors(lon, lat), axis=-2, edge_order=2)
    east, north = tangents(lon, lat)
    return np.asarray(np.degrees(np.arctan2(np.vecdot(along, north), np.vecdot(along, east))))
