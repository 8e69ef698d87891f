"""Jobs in which the archiver attaches as a guest."""

import shutil
from pathlib import Path

import xarray

from gridlink.wire.folder import RunFolder
from tests.harness import gridlink_command, wait_until
from tests.support.archive.formats import opened
from tests.support.archive.histories import NORTHERN, put_daily


def days(out, name="sea"):
    sets = [*map(opened, out.glob(f"{name}.zarr"))]
    sets += map(xarray.load_dataset, sorted(out.glob(f"{name}_*.nc")))
    return [x for each in sets for x in each.x.max(["lat", "lon"]).values.round(3).tolist()]


def attached_guest(run, *options):
    guest = run.start(gridlink_command("archive", *options))

    def has_attached():
        return any(each.pid == guest.pid and each.call for each in run.status().ranks)

    wait_until(lambda: not guest.alive or has_attached())
    return guest


def guest_job(run, put, *options, value=0):
    with run.up().join("ocean", grid=NORTHERN) as ocean:
        guest = attached_guest(run, *options)
        put_daily(ocean, put, value)
    guest.result(), run.down()


def moved(run, place):
    run.dir = shutil.move(run.dir, Path(place, "moved"))
    run.folder = RunFolder(run.dir)
    run.up().down()
    return run
