"""A file's grid as 0.3.0 read it. A run or recording that was begun on that grid keeps it.

That release did not join inferred corners across a fold, measured every angle through the centres
on either side, took a mask from the first record, and gave all polygons great circles for edges.
"""

import os
from collections.abc import Mapping

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.grids.files import open_outline
from gridlink.grids.files.angles import read_angle
from gridlink.grids.files.assemble import G, GridClass, assemble
from gridlink.grids.files.corners import corners_amid, known_points
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.masks import moving_variable
from gridlink.grids.files.outline import Outline
from gridlink.grids.polygons import tangents, vectors


def earlier_grid(cls: GridClass[G], path: str | os.PathLike[str], given: Mapping[str, object]) -> G:
    try:
        return _read(cls, path, given)
    except ConfigError as error:
        if not moving_variable(error):
            raise
        return _read(cls, path, {**given, "mask": moving_variable(error)})


def _read(cls: GridClass[G], path: str | os.PathLike[str], given: Mapping[str, object]) -> G:
    with open_outline(path, given) as (file, options, outline):
        outline.parallels = False
        if outline.inferred and outline.centres:
            points = known_points(*outline.centres)
            outline.corners = corners_amid(points, surrounded(points, folds=False))
        angle = (
            _along_rows(outline) if options.angle is True else read_angle(file, options, outline)
        )
        return assemble(cls, file, options, outline, angle)


def _along_rows(outline: Outline) -> Floats | None:
    if outline.edges is not None or outline.centres is None:
        return None
    lon, lat = (values.reshape(outline.shape) for values in outline.centres)
    along = np.gradient(vectors(lon, lat), axis=-2, edge_order=2)
    east, north = tangents(lon, lat)
    return np.asarray(np.degrees(np.arctan2(np.vecdot(along, north), np.vecdot(along, east))))
