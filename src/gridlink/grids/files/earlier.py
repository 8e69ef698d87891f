"""A file's grid as 0.3.0 read it. A run or recording that was begun on that grid keeps it.

That release did not join inferred corners across a fold, measured every angle through the centres
on either side, and gave all polygons great circles for edges. The readers mark its other ways with
`as_in_0_3`.
"""

import os
from collections.abc import Mapping

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.earlier_release import as_in_0_3
from gridlink.grids.files import open_outline
from gridlink.grids.files.angles import read_angle
from gridlink.grids.files.assemble import G, GridClass, assemble
from gridlink.grids.files.corners import corners_amid, known_points
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.outline import Outline
from gridlink.grids.polygons import tangents, vectors


def earlier_grid(cls: GridClass[G], path: str | os.PathLike[str], given: Mapping[str, object]) -> G:
    with as_in_0_3(), open_outline(path, given) as (file, options, outline):
        outline.parallels = False
        if outline.inferred and outline.centres:
            points = known_points(*outline.centres)
            outline.corners = corners_amid(points, surrounded(points, folds=False))
        angle = (
            _along_rows(outline) if options.angle is True else read_angle(file, options, outline)
        )
        return assemble(cls, file, options, outline, angle)


def _along_rows(outline: Outline) -> Floats | None:
    if outline.edges or not outline.centres or len(outline.shape) < 2 or outline.shape[-1] < 3:
        return None
    lon, lat = (values.reshape(outline.shape) for values in outline.centres)
    along = np.gradient(vectors(lon, lat), axis=-2, edge_order=2)
    east, north = tangents(lon, lat)
    return np.asarray(np.degrees(np.arctan2(np.vecdot(along, north), np.vecdot(along, east))))
