"""Copies, compares and swaps the folders of stopped runs."""

import shutil
import subprocess

from tests.support.stories import pair, values


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def copy(source, target, how="-a"):
    subprocess.run(["cp", how, source, target], check=False)  # A live run's files come and go.


def stopped(story, offset=0):
    """A run whose steps 0 and 10 are unread."""
    run = story(pair())
    ocean = run.link("ocean")
    for t in (0, 10):
        ocean.put("out", t, {"x": values(t + offset)})
    run.id = ocean.run_id
    run.down()
    return run


def swap_in(disk, run, broker):
    shutil.rmtree(run.folder.data_dir(broker))
    copy(disk, run.folder.data_dir(broker))
