"""A consumer with checkpoints closes, loses its subscription, and joins again."""

import pytest

from tests.runs.stories import INDEX, Pending, cause, model, put, read

HALVES = INDEX[:2], INDEX[2:]


@pytest.fixture
def returned(story):
    air = model("air", 2, reads={"ocean": {}}, checkpoint_every=100)
    run = story(model("ocean", puts=True) + air)

    def both():
        return [run.link("air", rank, cells=cells) for rank, cells in enumerate(HALVES)]

    ocean = run.link("ocean")
    put(ocean, 0)
    for rank, cells in zip(both(), HALVES, strict=True):
        read(rank, 0, cells=cells), rank.close()
    put(ocean, *range(10, 1010, 10))
    ranks = both()
    for rank, cells in zip(ranks, HALVES, strict=True):
        first = rank.next_time("ocean")
        assert first > 900
        read(rank, *range(first, 1010, 10), cells=cells)
    return run, ocean, ranks, both


def test_a_put_that_it_holds_waits_only_for_its_slow_rank(returned):
    run, ocean, (slow, fast), _ = returned
    times = range(1010, 1090, 10)
    putting, reading = Pending(put, ocean, *times), Pending(read, fast, *times, cells=HALVES[1])
    assert cause(run, "behind").rank == 0
    putting.still_waits(3)
    read(slow, *times, cells=HALVES[0])
    putting.result(), reading.result()


def test_its_unread_steps_outlast_a_second_close(returned):
    _, ocean, ranks, both = returned
    put(ocean, 1010, 1020, 1030)
    for rank, cells in zip(ranks, HALVES, strict=True):
        read(rank, 1010, cells=cells), rank.close()
    put(ocean, *range(1040, 1200, 10))
    for rank, cells in zip(both(), HALVES, strict=True):
        assert rank.next_time("ocean") == 1020
        read(rank, 1020, 1030, cells=cells)
