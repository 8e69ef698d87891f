"""Small forcing datasets, and their time axes."""

import numpy as np

from gridlink import attach
from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import run_file, saved


def sea(lands, days, **options):
    values = np.full((len(days), 2, 4), 280.0)
    values[:, 0, 0] = lands
    return dataset(values, days=days, **options)


def currents(angle, units, wind=("", "")):
    data = dataset(np.ones((2, 4)), "u", units="m/s")
    data = data.assign({name: data.u.copy() for name in "vab"})
    data.a.attrs["standard_name"], data.b.attrs["standard_name"] = wind
    labels = {"standard_name": "angle_of_rotation_from_east_to_x", "units": units}
    return data.assign(angle=(("lat", "lon"), np.full((2, 4), angle), labels))


def winds_on_a_turned_grid(start_run, tmp_path):
    """A run, its stand-in's command, and what attaches a guest that reads a pair as a vector."""
    (path,) = saved([currents(90.0, "degree", ("eastward_wind", "northward_wind"))], tmp_path)
    grid = f'grid = {{ file = "{path}", angle = "angle" }}'
    run = start_run(run_file('["u", "v", "a", "b"]', grid=grid))

    def guest(*pair, name="guest", folder=run.folder.path):
        inputs = {"in": {"from": "files.out", "vectors": [list(pair)]}}
        return attach(name, inputs, grid=grid_of(4), run=folder)

    return run, gridlink_command("stand-in", "files", path, "--until", "0"), guest


MONTHS = np.cumsum([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
POINT = "time: point"


def uniform(values, days, bounds=None, method=None, attrs=(), **options):
    """By default, records with no bounds or other attributes of time are labelled snapshots."""
    data = dataset(np.multiply.outer(values, np.ones((2, 4))), days=days, **options)
    if method is not None or bounds is not None or "GRIB_stepType" in attrs:
        del data.x.attrs["cell_methods"]
    data.x.attrs.update(attrs, **({"cell_methods": method} if method else {}))
    if bounds is not None:
        data["time_bnds"] = ("time", "nv"), bounds
    return data


def days(dates):
    return (dates.astype("M8[D]") - np.datetime64("2000-01-01")).astype(float)
