"""FMS supergrids, which have four cells to each of the model's, and mosaics of them."""

import os
from pathlib import Path

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.files.netcdf import File, listing, open_file
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import LonLat, Outline, per_cell, quadrilaterals, table_shape
from gridlink.grids.files.units import read_degrees, steradians
from gridlink.grids.mapped import depend_on

OPTIONS = ("grid",)

MAX_TILES = 64

_MOSAIC_FILE = "_mosaic_file"


def recognises(file: File) -> bool:
    is_supergrid = "x" in file and "y" in file and file.dimensions("x") == ("nyp", "nxp")
    return is_supergrid or "gridfiles" in file or bool(_components(file))


def read(file: File, options: Options) -> Outline:
    if "gridfiles" in file:
        return _mosaic(file, options, options.grid)
    if components := _components(file):
        if options.grid not in components:
            raise file.error(f'the mosaics are {listing(components)}. Choose with grid = "NAME".')
        name = file.strings(options.grid + _MOSAIC_FILE)[0]
        with open_file(_locate(file, name, options.grid + "_mosaic_dir")) as mosaic:
            return _mosaic(mosaic, options, "")
    if options.grid:
        raise file.error("a supergrid is one tile, so the option grid does not apply.")
    return _supergrid(file, options)


def _components(file: File) -> list[str]:
    """Those that a coupler's grid_spec.nc names."""
    return [name.removesuffix(_MOSAIC_FILE) for name in file.names if name.endswith(_MOSAIC_FILE)]


def _locate(file: File, name: str, folder: str) -> Path:
    """Beside the file that names it, or else in the folder that this file records."""
    folders = ["", *(file.strings(folder) if folder in file else ())]
    for path in (file.path.parent / other / name for other in folders):
        depend_on(path)
        if os.path.isfile(path):
            return path
    raise file.error(f'it names the file "{name}", which is missing. Put that beside it.')


def _mosaic(file: File, options: Options, wanted: str) -> Outline:
    files = file.strings("gridfiles")
    if len(files) > MAX_TILES:
        raise file.error(f"the mosaic has {len(files)} tiles; the limit is {MAX_TILES}.")
    names = file.strings("gridtiles") if "gridtiles" in file else files
    choice = f'Choose one of {listing(names)} with grid = "NAME".'
    if wanted:
        files = [path for name, path in zip(names, files, strict=False) if name == wanted]
        if not files:
            raise file.error(f'there is no tile "{wanted}". {choice}')

    tiles: list[Outline] = []
    for name in files:
        with open_file(_locate(file, name, "gridlocation")) as tile:
            tiles.append(_supergrid(tile, options))
        file.check_cells(tiles[0].size * len(files))
        if tiles[-1].shape != tiles[0].shape:
            raise file.error(f"the tiles differ in shape, as nested ones do. {choice}")
    if len(tiles) == 1:
        return tiles[0]
    return Outline(
        (len(tiles), *tiles[0].shape),
        corners=_join_points([tile.corners for tile in tiles]),
        centres=_join_points([tile.centres for tile in tiles]),
        area=_join([tile.area for tile in tiles]),
    )


def _join(parts: list[Floats | None]) -> Floats | None:
    present = [part for part in parts if part is not None]
    return np.concatenate(present) if len(present) == len(parts) else None


def _join_points(parts: list[LonLat | None]) -> LonLat:
    lon, lat = zip(*filter(None, parts), strict=True)
    return np.concatenate(lon), np.concatenate(lat)


def _supergrid(file: File, options: Options) -> Outline:
    points = table_shape(file, "x")
    if points[0] % 2 == 0 or points[1] % 2 == 0:
        raise file.error(f'a supergrid has an odd number of points each way; "x" has {points}.')
    rows, columns = points[0] // 2, points[1] // 2
    file.check_cells(rows * columns)
    (lon, lat), _ = read_degrees(file, options, "x", "y", "degrees")
    outline = Outline(
        (rows, columns),
        corners=(quadrilaterals(lon[::2, ::2]), quadrilaterals(lat[::2, ::2])),
        centres=(lon[1::2, 1::2], lat[1::2, 1::2]),
    )
    if options.own_area and "area" in file:
        quarters = per_cell(file, "area", 4 * outline.size).reshape(rows, 2, columns, 2)
        outline.area = steradians(file, options, "area", quarters.sum(axis=(1, 3)))
    return outline
