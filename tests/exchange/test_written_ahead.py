"""The steps that a checkpoint needs reach both disks while the model computes."""

import shutil
import time

import numpy as np
import pytest

from tests.harness import wait_until
from tests.support.mishaps import cut_power, stored
from tests.support.stories import exchange, globe, pair, put, read, values

GRID = globe(500, 300)
CELLS = np.asarray(GRID.index)
PIECE = 8 * GRID.size
CHECKPOINTS = {"checkpoint_every": 80}


def on_disk(run, broker):
    return sum(file.stat().st_size for file in stored(run, broker))


def has_step(run, broker, t):
    return any(values(t, CELLS).tobytes() in file.read_bytes() for file in stored(run, broker))


def join(run):
    return run.link("ocean", grid=GRID), run.link("air", grid=GRID)


@pytest.fixture
def written(story):
    """A run whose next call is the first checkpoint."""
    run = story(pair(CHECKPOINTS, CHECKPOINTS))
    links = join(run)
    exchange(*links, *range(0, 80, 10), cells=CELLS)
    holders = run.holders("ocean")
    wait_until(lambda: all(has_step(run, name, t) for name in holders for t in (0, 70)))
    return run, links, holders


@pytest.mark.parametrize("lost", [0, 1])
def test_a_checkpoint_writes_no_step_again_and_outlasts_a_power_cut_and_a_disk(written, lost):
    run, (ocean, air), holders = written
    before = {name: on_disk(run, name) for name in holders}
    ocean.checkpoint(80)
    assert all(on_disk(run, name) < before[name] + PIECE for name in holders)
    cut_power(run, [ocean, air])
    shutil.rmtree(run.folder.data_dir(holders[lost]))
    ocean, air = join(run.up())
    assert (ocean.restart_time, air.restart_time) == (80, 0)
    read(air, *range(0, 80, 10), cells=CELLS)


def test_a_power_cut_before_the_checkpoint_goes_back_to_the_start(written):
    run, links, _ = written
    cut_power(run, links)
    ocean, air = join(run.up())
    assert (ocean.restart_time, air.restart_time) == (0, 0)
    exchange(ocean, air, *range(0, 80, 10), cells=CELLS)


def test_steps_that_no_consumer_may_read_again_stay_in_memory(story):
    run = story(pair(CHECKPOINTS, max_behind=16))
    put(run.link("ocean", grid=GRID), *range(0, 80, 10), cells=CELLS)
    time.sleep(1)
    assert not any(has_step(run, name, 70) for name in run.holders("ocean"))
