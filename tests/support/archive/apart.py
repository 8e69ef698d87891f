"""An archiver on machines that share no run folder."""

import shutil
import subprocess
from functools import partial

import gridlink
from gridlink.client import admin
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.archive.histories import NORTHERN, put_daily


def archiver(run, machine, *options, rank=0):
    where = "--dir", run.path / f"disk{machine}", "--out", run.path / "out"
    return run.start(gridlink_command("archive", *where, *options), rank=rank)


def ocean_of(job, grid=NORTHERN):
    return gridlink.join("ocean", grid=grid, run=job.folder.path)


def guest_job(job, put, value=0, machine=3, then=lambda ocean: None):
    with ocean_of(job) as ocean:
        guest = archiver(job.run, machine, "--lag", "1d")
        status = partial(admin.status, job.folder, PATIENCE)
        wait_until(lambda: any(each.pid == guest.pid and each.call for each in status().ranks))
        put_daily(ocean, put, value)
        then(ocean)
    guest.result()


def back_up(run, name, machines=range(4)):
    (run.path / name).mkdir()
    subprocess.run(["cp", "-a", *(f"disk{n}" for n in machines), name], cwd=run.path, check=True)


def restore(run, name):
    for disk in (run.path / name).iterdir():
        shutil.rmtree(run.path / disk.name)
        disk.rename(run.path / disk.name)
