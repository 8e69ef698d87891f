"""A consumer with checkpoints, whose subscription 0.5.0 ended after its close, joins again.

Never write the archive anew to make this pass. It is what `store` wrote under 0.5.0.
"""

import tempfile
from functools import partial

import pytest

from tests.harness import Run
from tests.support import stored
from tests.support.stories import GRID, INDEX, Pending, cause, model, put, read

HALVES = INDEX[:2], INDEX[2:]
TEXT = model("ocean", puts=True) + model("air", 2, reads={"ocean": {}}, checkpoint_every=100)


def both(run):
    return [run.join("air", rank, grid=GRID, cells=cells) for rank, cells in enumerate(HALVES)]


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT).up()
        with run.join("ocean", grid=GRID) as ocean:
            put(ocean, 0)
            for rank, cells in zip(both(run), HALVES, strict=True):
                read(rank, 0, cells=cells), rank.close()
            put(ocean, *range(10, 1010, 10))
        run.down()
        stored.pack(run.dir, archive)


@pytest.fixture
def returned(story):
    run = story(TEXT, up=False)
    stored.unpack("ended_subscription_of_0.5.0.tar.gz", run.dir)
    ocean, ranks = run.up().link("ocean"), both(run)
    for rank, cells in zip(ranks, HALVES, strict=True):
        first = rank.next_time("ocean")
        assert first > 900
        read(rank, *range(first, 1010, 10), cells=cells)
    return run, ocean, ranks, partial(both, run)


def test_a_put_that_it_holds_waits_only_for_its_slow_rank(returned):
    run, ocean, (slow, fast), _ = returned
    times = range(1010, 1090, 10)
    putting, reading = Pending(put, ocean, *times), Pending(read, fast, *times, cells=HALVES[1])
    assert cause(run, "behind").rank == 0
    putting.still_waits(3)
    read(slow, *times, cells=HALVES[0])
    putting.result(), reading.result()


def test_its_unread_steps_outlast_a_second_close(returned):
    _, ocean, ranks, rejoin = returned
    put(ocean, 1010, 1020, 1030)
    for rank, cells in zip(ranks, HALVES, strict=True):
        read(rank, 1010, cells=cells), rank.close()
    put(ocean, *range(1040, 1200, 10))
    for rank, cells in zip(rejoin(), HALVES, strict=True):
        assert rank.next_time("ocean") == 1020
        read(rank, 1020, 1030, cells=cells)


def test_it_may_go_on_to_its_next_checkpoint(returned):
    _, ocean, ranks, rejoin = returned
    for t in range(1010, 1100, 10):
        put(ocean, t)
        for rank, cells in zip(ranks, HALVES, strict=True):
            read(rank, t, cells=cells)
    for rank in ranks:
        rank.checkpoint(1100)
    assert [rank.restart_time for rank in rejoin()] == [1100, 1100]
