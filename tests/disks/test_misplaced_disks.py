"""A run's own disks come back under other brokers, or from before an edit."""

import shutil
from itertools import permutations

import pytest

from tests.harness import cli
from tests.support.mishaps import cut_power
from tests.support.stories import check, pair, put

NAMES = "b0", "b1", "b2"
RUN = pair({"checkpoint_every": 40}, {"checkpoint_every": 40}, lag=10)


def job(run, end):
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    for t in range(ocean.restart_time, end, 10):
        put(ocean, t)
        if air.due("ocean", t):
            check(air.get("ocean", t), t - 10)
        if (t + 10) % 40 == 0:
            ocean.checkpoint(t + 10), air.checkpoint(t + 10)
    ocean.close(), air.close()
    run.down()


def test_data_folders_that_change_places_lose_nothing(story):
    run = story(RUN)
    job(run, 60)
    for count, order in enumerate(list(permutations(NAMES))[1:], 1):
        data = (run.dir / "data").rename(run.path / f"data{count}")
        (run.dir / "data").mkdir()
        for old, new in zip(NAMES, order, strict=True):
            (data / old).rename(run.dir / "data" / new)
        job(run.up(), 60 + 40 * count)


@pytest.mark.parametrize("broker", ["b0", "b1"])
def test_a_disk_from_before_an_edit_is_no_source_after_a_power_cut(story, broker):
    run = story(RUN)
    job(run, 40)
    old = shutil.copytree(disk := run.folder.data_dir(broker), run.path / "old")
    job(run.up(), 120)
    assert cli("up", run.file, "--dir", run.dir, "--redecompose").returncode == 0
    cut_power(run, [])
    shutil.rmtree(disk)
    old.rename(disk)
    job(run.up(), 200)
