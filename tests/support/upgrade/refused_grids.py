"""An experiment on grids that 0.3.0 took, and that are now refused or read half a cell away.

`python refused_grids.py store ARCHIVE`, under 0.3.0, ran two jobs of it. The archive has the folder
as the first left it, and the frames that the second got. Never write it anew to make a test pass.
"""

import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import netCDF4
import numpy as np

import gridlink
from gridlink import Grid

DAY = 86400
TEXT = """
[run]
start = "2030-01-01"

[components.files]
ranks = 1
command = "python -m gridlink stand-in files nominal.nc --until $(($DAYS - 1))d"
checkpoint_every = "2d"
outputs.out = { every = "1d", fields = ["x"] }

[components.archiver]
ranks = 1
command = "python -m gridlink archive --component archiver --out archive"
grid = { file = "cice.nc", lon = "ulon", lat = "ulat" }
inputs.in = { from = "files.out" }
"""
MODEL = """
[components.{}]
ranks = 1
command = "python refused_grids.py"
checkpoint_every = "2d"
inputs.in = {{ from = "files.out" }}
{}
"""
NAMED = {
    "cice": 'grid = { file = "cice.nc", lon = "ulon", lat = "ulat" }',
    "holed": 'grid = { file = "holed.nc" }',
}
IN_CODE = {
    "umask": lambda: Grid.from_file("mesh_mask.nc", mask="umask"),
    "coded": lambda: Grid.from_file("holed.nc"),
    "stray": lambda: Grid.polygons(
        [[10, 20, 20, 10], [20, 30, 30, 20]], [[0, 0, 10, 10]] * 2, centres=([15, 90], [5, 5])
    ),
}
TEXT += "".join(MODEL.format(name, NAMED.get(name, "")) for name in NAMED | IN_CODE)


def write(path, **variables):
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        for name, (dimensions, values, *attributes) in variables.items():
            for dimension, size in zip(dimensions.split(), np.shape(values), strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, size)
            variable = file.createVariable(name, "f8", dimensions.split())
            variable[:] = values
            variable.setncatts(dict(*attributes))


def lay_out(place, shift=0):
    """The experiment's own files."""
    shutil.copy(__file__, place)
    (place / "run.toml").write_text(TEXT)
    write(
        place / "nominal.nc",
        time=("time", np.arange(4), {"units": "days since 2030-01-01"}),
        lon=("lon", np.arange(5, 360, 10)),
        lat=("lat", np.arange(-85, 90, 10), {"long_name": "nominal latitude"}),
        x=(
            "time lat lon",
            np.arange(4 * 18 * 36).reshape(4, 18, 36) % 101,
            {"cell_methods": "time: point"},
        ),
    )
    east = {"units": "degrees_east"}
    north = {"units": "degrees_north"}
    lon, lat = np.meshgrid(np.arange(10.0, 42, 8), np.arange(20.0, 44, 8))
    write(place / "cice.nc", ulon=("nj ni", lon, east), ulat=("nj ni", lat, north))
    write(
        place / "mesh_mask.nc",
        **{n: ("y x", lon + 4 * (n == "glamu")) for n in ("nav_lon", "glamt", "glamu")},
        **dict.fromkeys(("nav_lat", "gphit", "gphiu"), ("y x", lat)),
        umask=("y x", lon > 10),
    )
    rows = np.array([-70, -60, -50, 50, 60, 70]) + shift
    write(place / "holed.nc", lon=("lon", np.arange(15, 360, 30)), lat=("lat", rows))


def job(place, days, *options):
    command = [sys.executable, "-m", "gridlink", "run", "run.toml", "--dir", "run", *options]
    env = os.environ | {"DAYS": str(days)}
    return subprocess.run(command, cwd=place, env=env, capture_output=True, text=True, timeout=120)


def model():
    name = os.environ["GRIDLINK_COMPONENT"]
    with gridlink.join(name, grid=IN_CODE[name]() if name in IN_CODE else None) as link:
        end = int(os.environ["DAYS"]) * DAY
        for t in range(link.restart_time, end, DAY):
            np.save(f"frames/{name}-{t // DAY}.npy", link.get("in", t)["x"].filled(-1))
        link.checkpoint(end)


def store(archive):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "w:gz") as tar:
        lay_out(place := Path(scratch))
        (place / "frames").mkdir()
        for days in (2, 4):
            done = job(place, days)
            assert done.returncode == 0, done.stdout + done.stderr
            if days == 2:
                for name in ("run.json", "token", "stopped", "cluster.sqlite*", "data"):
                    for path in (place / "run").glob(name):
                        tar.add(path, path.relative_to(place))
                tar.add(place / "archive", "archive")
        tar.add(place / "frames", "expected")
        tar.add(place / "archive", "expected/archive")


if __name__ == "__main__":
    store(sys.argv[2]) if sys.argv[1:] else model()
