"""The files of the run that 0.4.0 began."""

import numpy as np

from tests.harness import cli
from tests.support.grids.gridfiles import EAST, NORTH, SEA, sheared, write

HALVES = np.arange(648).reshape(2, -1)


def write_files(folder):
    lon, lat = np.arange(5, 360, 10.0), np.arange(-85, 90, 10.0)
    sst = np.where((lat > -40) & (lat < 10), np.nan, 1)[:, None] + 0 * lon
    axes = {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)}
    write(folder / "ocean.nc", axes | {"sst": ("lat lon", sst)})
    lon, lat = np.arange(2.5, 40, 5), np.arange(-57.5, 5, 5)
    write(folder / "air.nc", {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)})
    made = cli("weights", folder / "ocean.nc", folder / "air.nc", "-o", folder / "map.nc")
    assert made.returncode == 0

    history, on_cells = {}, {"coordinates": "TLON TLAT"}
    for point, offset in ("T", 0), ("U", 0.5):
        lon, lat = sheared(*SEA.shape, offset=offset)
        history |= {f"{point}LON": ("nj ni", lon, EAST), f"{point}LAT": ("nj ni", lat, NORTH)}
    history["HTN"] = "nj ni", np.ones(SEA.shape), on_cells
    history["ANGLE"] = "nj ni", np.zeros(SEA.shape), {"coordinates": "ULON ULAT"}
    history["aice"] = "nj ni", np.where(SEA, 0.8, np.nan), on_cells
    write(folder / "shelf.nc", history)
    write(folder / "iceh.nc", history | {"tmask": ("nj ni", SEA * 1.0, on_cells)})

    speed = np.ones((4, 2, 4))
    speed[0, 0, 0] = np.nan
    component = "time lat lon", speed, {"units": "m s-1", "ancillary_variables": "angle"}
    turn = {"standard_name": "angle_of_rotation_from_east_to_x", "units": "degree"}
    axes = {
        "time": ("time", np.arange(4.0), {"units": "hours since 2031-01-01"}),
        "lat": ("lat", np.array([-45.0, 45]), NORTH),
        "lon": ("lon", np.arange(45.0, 360, 90), EAST),
    }
    angle = "lat lon", np.full((2, 4), 30.0), turn
    write(folder / "wind.nc", axes | {"angle": angle, "u": component, "v": component})
