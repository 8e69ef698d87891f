"""The steps by which earlier releases read a grid, where those differ from today's."""

import os
import re
from collections.abc import Mapping

import numpy as np

from gridlink.grids import boxes, centres, files, polygons, portable
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.cells import Cells
from gridlink.grids.files import (
    angles,
    coordinates,
    corners,
    masks,
    missing,
    nemo,
    rotated,
    units,
    values,
)
from gridlink.grids.files.assemble import G, GridClass, assemble
from gridlink.grids.files.formats import cice, ugrid
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import Outline
from gridlink.grids.readings import Steps


def _from_east(ways: Floats, lon: Floats, lat: Floats) -> Floats:
    east, north = polygons.tangents(lon, lat)
    return np.asarray(np.degrees(np.arctan2(np.vecdot(ways, north), np.vecdot(ways, east))))


def _amid_angles(table: Floats) -> Floats:
    turns = np.exp(1j * np.radians(table))
    mean = turns[1:, 1:] + turns[1:, :-1] + turns[:-1, 1:] + turns[:-1, :-1]
    return np.asarray(np.angle(mean, deg=True))


OF_0_5: Steps = {
    portable.degrees: polygons.degrees,
    portable.from_east: _from_east,
    portable.amid_angles: _amid_angles,
    portable.moments: Cells.moments,
}
"""The last bits of what it derived were the processor's."""


def _mask_by_kmt(file: File, dimensions: tuple[str, ...]) -> Bools | None:
    name = cice.named(file, "kmt")
    return np.greater(values.arranged(file, name, dimensions), 0) if name else None


OF_0_4: Steps = {
    **OF_0_5,
    cice.recognises: cice.holds_a_grid,
    cice.own_mask: _mask_by_kmt,
    angles.middles: lambda _, points: points,
    angles.follows_the_data: lambda: False,
    boxes.is_reduced: lambda *_: True,
}
"""It got some masks, angles and edges wrong."""


def _read_grid(cls: GridClass[G], path: str | os.PathLike[str], given: Mapping[str, object]) -> G:
    """No corners meet across a fold, all edges are great circles, and rows have no gaps."""
    with files.open_outline(path, given) as (file, options, outline):
        outline.parallels = False
        if outline.inferred and outline.centres:
            points = corners.known_points(*outline.centres)
            outline.corners = corners.corners_amid(points, surrounded(points, folds=False))
        if options.angle is True:
            return assemble(cls, file, options, outline, _along_rows(outline))
        return assemble(cls, file, options, outline, angles.read_angle(file, options, outline))


def _along_rows(outline: Outline) -> Floats | None:
    if outline.edges or not outline.centres or len(outline.shape) < 2 or outline.shape[-1] < 3:
        return None
    lon, lat = (each.reshape(outline.shape) for each in outline.centres)
    return _from_east(np.gradient(polygons.vectors(lon, lat), axis=-2, edge_order=2), lon, lat)


def _is_rotated(file: File, name: str) -> bool:
    return file.text(name, "standard_name").lower().startswith("grid_l") or name in ("rlon", "rlat")


def _names_a_pole(file: File, lon: str, variables: list[str]) -> bool:
    if _is_rotated(file, lon):
        return True
    mapping = rotated.find_mapping(file, variables)
    return bool(mapping) and mapping in " ".join(file.text(v, "grid_mapping") for v in variables)


def _candidates(file: File, name: str, outline: Outline) -> list[tuple[str, ...]]:
    if len(grids := coordinates.Survey(file).grids_of(name)) == 1:
        return [grids[0].dimensions, grids[0].dimensions[::-1]]
    return values.by_position(file, name, outline)


OF_0_3: Steps = {
    **OF_0_5,
    files.read_grid: _read_grid,
    centres.refusal_of_centres: lambda _: "",
    cice.recognises: lambda _: False,
    cice.holds_a_grid: lambda _: False,
    ugrid.location_of: lambda *_: "face",
    nemo.point_of: lambda *_: "",
    coordinates.is_rotated: _is_rotated,
    coordinates.listed_names: lambda _: [],
    coordinates.refuse_nominal: lambda *_: None,
    corners.jumps_in: lambda steps: np.zeros(steps.shape, bool),
    masks.witnesses: lambda _, variables: (variables[:32], set()),
    masks.is_mask_name: re.compile(r"([itk]_?|grid_i?)?mask|mask_rho|wet").fullmatch,
    masks.sample_of_times: lambda count: {0, count - 1},
    missing.is_out_both_ways: lambda stored, _: np.zeros(stored.shape, bool),
    rotated.applies: _names_a_pole,
    rotated.true_points: lambda _file, _names, _variables, points: points,
    units.refuse_west_and_south: lambda *_: None,
    values.candidates: _candidates,
    values.check_place: lambda *_, **__: None,
}
"""It knew fewer formats, and guessed where later ones refuse."""
