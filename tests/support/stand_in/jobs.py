"""Jobs of a stand-in whose forcing comes to cover more cells."""

import numpy as np

from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset
from tests.support.stand_in.forced import saved


def job(run, tmp_path, missing, until, *options):
    """`missing` is the number of missing cells in each daily record."""
    values = np.multiply.outer(1.0 + np.arange(len(missing)), np.ones((2, 4)))
    for record, count in zip(values, missing, strict=True):
        record[0, :count] = np.nan
    paths = saved([dataset(values, days=range(len(missing)))], tmp_path)
    return run.start(gridlink_command("stand-in", "files", *paths, "--until", until, *options))


def up_anew(run, option="--redecompose"):
    run.down()
    run.start(gridlink_command("up", run.file, "--dir", run.folder.path, option)).result()


def spreading_ice(tmp_path):
    """Two files of four days. There is land in the west, and ice on a further row in the second."""
    values = np.random.default_rng(0).uniform(250, 270, (8, 2, 4))
    values[:, :, 0], values[:4, 0], values[6, 0, 1] = np.nan, np.nan, np.nan
    return saved([dataset(values[d : d + 4], days=range(d, d + 4)) for d in (0, 4)], tmp_path)
