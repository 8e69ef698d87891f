"""Starts the archiver beside a small ocean, and checks the daily means that it writes."""

import shutil
import subprocess

import numpy as np
import pytest
import xarray

from tests.harness import gridlink_command
from tests.support.archive import ocean
from tests.support.archive.contents import anonymous
from tests.support.archive.ocean import OCEAN


def with_archiver(ranks, keys="", component_keys=""):
    return f"""{OCEAN}
[components.archiver]
ranks = {ranks}
{component_keys}

[components.archiver.inputs.sea]
from = "ocean.surface"
every = "1d"
reduce = "mean"
{keys}
"""


def start_archiver(run, *options, rank=0):
    return run.start(gridlink_command("archive", "--component", "archiver", *options), rank=rank)


def dataset(folder):
    files = sorted(folder.glob("*.nc"))
    parts = [xarray.load_dataset(file) for file in files]
    for part in parts:
        part.attrs = anonymous(part.attrs)
    return xarray.combine_by_coords(parts, data_vars="minimal", compat="equals", join="exact")


def assert_daily_means(found, days, coarser=1):
    for name, tolerance in (("sst", 1e-14), ("salt", 2e-7)):
        expected = [ocean.mean(name, ocean.puts_of_days(day, day + 1), coarser) for day in days]
        np.testing.assert_allclose(found[name], expected, rtol=tolerance)


def tool(name, *arguments):
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    done = subprocess.run([name, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done
