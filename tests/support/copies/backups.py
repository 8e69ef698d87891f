"""Copies a live run file by file, and restores the copy."""

import shutil
import subprocess
from contextlib import suppress

from gridlink import DataLost
from gridlink.errors import NotSaved
from tests.support.edits.map_files import job
from tests.support.stories import exchange

CUTS = {"checkpoint_every": 40}
ON_ONE_MACHINE = {"brokers": 2, "simulate_machines": False}


def copy(run, *patterns):
    (backup := run.path / "backup").mkdir(exist_ok=True)
    files = [file for pattern in patterns or ["*"] for file in run.dir.glob(pattern)]
    subprocess.run(["cp", "-a", *files, backup], check=True)


def copy_live(run, patterns):
    for name in run.broker_processes():
        run.pause_broker(name)
    copy(run, *patterns)
    for name in run.broker_processes():
        run.resume_broker(name)


def restore(run):
    shutil.rmtree(run.dir)
    (run.path / "backup").rename(run.dir)
    return run


def copy_around_a_checkpoint(run, before, after):
    ocean, air = run.link("ocean"), run.link("air")
    for end, patterns in (40, before), (80, after):
        exchange(ocean, air, *range(ocean.next_time("out"), end, 10))
        ocean.checkpoint(end), air.checkpoint(end)
        exchange(ocean, air, end, end + 10)
        copy_live(run, patterns)
    ocean.close(), air.close(), run.down()


RECORDS, STEPS = ["cluster.sqlite*", "run.json", "token"], ["data"]


def goes_on_from(run):
    with suppress(DataLost):
        run.up().link("ocean").close(), run.link("air").close()
    with suppress(NotSaved):
        run.down()
    time = run.up().link("ocean").restart_time
    job(run, 120, 0)
    return time
