"""Opens a forcing file, and gives what the stand-in would put from it."""

import pytest

from gridlink import RunHandle
from gridlink.config.runfile import parse
from gridlink.forcing import Forcing, ForcingData
from gridlink.wire.folder import RunFolder, RunManifest
from tests.support.stand_in.forced import DAY, run_file, saved


def opened(datasets, folder, text="", **options):
    run = RunFolder(folder / "run")
    run.create(RunManifest(run=parse(text or run_file())))
    forcing = Forcing(saved(datasets, folder), **{"until": 0} | options)
    return ForcingData(RunHandle(run), "files", forcing)


def put(data, days, name="x"):
    return pytest.approx([data.at("out", round(day * DAY))[name].flat[0] for day in days])
