"""Runs `gridlink stand-in` on some datasets, and reads what it puts."""

import re
from contextlib import contextmanager

import pytest

from gridlink import ConfigError, RunHandle
from gridlink.apps.stand_in import stand_in
from gridlink.config.runfile import parse
from gridlink.forcing import Forcing
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import gridlink_command

DAY = 86400


def run_file(fields='{ x = "K" }', every="1d", start="2030-01-01", more="", read="", grid=""):
    return f"""
        {f'run.start = "{start}"' if start else ""}
        {more}
        [components.files]
        ranks = 1
        {grid}
        outputs.out = {{ every = "{every}", fields = {fields} }}
        [components.model]
        ranks = 1
        inputs.in = {{ from = "files.out"{read and ", " + read} }}
    """


def saved(datasets, folder):
    paths = [folder / f"{n}.nc" for n in range(len(datasets))]
    for data, path in zip(datasets, paths, strict=True):
        data.to_netcdf(path)
    return paths


@contextmanager
def forced(run, paths, grid, *options):
    run.start(gridlink_command("stand-in", "files", *paths, *options), 0)
    with run.join("model", grid=grid) as link:
        yield lambda t: link.get("in", int(t), timeout=60)


def refused(message, text, datasets, folder, **options):
    """No broker runs, so the refusal comes before the first put."""
    run = RunFolder(folder / "refused")
    run.create(RunManifest(run=parse(text)))
    with pytest.raises(ConfigError, match=re.compile(message)):
        stand_in(RunHandle(run), "files", Forcing(saved(datasets, folder), **options))
