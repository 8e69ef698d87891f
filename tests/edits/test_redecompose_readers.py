"""A consumer without checkpoints goes on reading, once its ranks with sources are at one read."""

import time

import pytest

import gridlink
from tests.support.edits.readers import HALVES, SEA, halves, put_halves
from tests.support.edits.redecompose import refused, resume
from tests.support.mishaps import cut_power
from tests.support.stories import INDEX, NORTH, SOUTH, check, pair, put, read, table

RELEASE = 1.5
"""Seconds in which the steps that have been read are released."""


def wiring(ocean, air=2, **input):
    ranks = {"ranks": ocean}, {"ranks": air}
    return table("storage", durability="disk") + pair(*ranks, max_behind=20, **input)


@pytest.mark.parametrize("air_ranks", [1, 2])
def test_a_rank_over_land_that_lags_sets_no_other_back(story, air_ranks):
    run = story(wiring(1))
    ocean, (south, north) = run.link("ocean", grid=SEA), halves(run, "air")
    put(ocean, *range(0, 60, 10))
    read(south, 0, 10, 20, 30, cells=SOUTH)
    north.get("ocean", 0)
    time.sleep(RELEASE)
    run.down()
    resume(run, wiring(2, air_ranks))
    put_halves(halves(run, "ocean", grid=SEA), 60)
    south = run.link("air", 0, cells=SOUTH)
    if air_ranks == 2:
        north = run.link("air", 1, cells=NORTH)
        assert north.next_time("ocean") == 10
        assert all(north.get("ocean", t)["x"].mask.all() for t in range(10, 70, 10))
    assert south.next_time("ocean") == 40
    read(south, 40, 50, 60, cells=SOUTH)


@pytest.mark.parametrize("reach", ["both halves", "its own half"])
def test_ranks_resume_after_a_power_cut_and_a_job_in_which_only_one_of_them_read(story, reach):
    cells = HALVES if reach == "its own half" else (INDEX[:, :3], INDEX[:, 3:])

    def airs():
        return [run.link("air", rank, cells=own) for rank, own in enumerate(cells)]

    run = story(wiring(2))
    oceans, readers = halves(run, "ocean"), airs()
    put_halves(oceans, *range(0, 80, 10))
    for link, own in zip(readers, cells, strict=True):
        read(link, 0, 10, 20, cells=own)
    time.sleep(RELEASE)
    put_halves(oceans, 80)  # This takes the release to disk.
    cut_power(run, [*oceans, *readers])
    halves(run.up(), "ocean")
    read(airs()[0], 30, 40, 50, cells=cells[0])
    time.sleep(RELEASE)
    run.down()
    refused(run, wiring(1), "only some ranks of air")
    put_halves(halves(resume(run, wiring(2)), "ocean"), 90)
    for link, own, unread in zip(airs(), cells, (60, 30), strict=True):
        first = link.next_time("ocean")
        assert first <= unread
        read(link, *range(first, 90, 10), cells=own)
        link.close()
    run.down(), resume(run, wiring(1)).link("ocean")
    for link, own in zip(airs(), cells, strict=True):
        read(link, 90, cells=own)


@pytest.mark.parametrize("input", [{}, {"reduce": "mean", "every": 20}])
def test_ranks_at_different_reads_keep_their_places_and_their_cells(story, input):
    def reads(link, cells, until):
        for t in range(link.next_time("ocean"), until, input.get("every", 10)):
            check(link.get("ocean", t), t - 5 * bool(input), cells)

    run = story(wiring(2, **input))
    oceans, (south, north) = halves(run, "ocean"), halves(run, "air")
    put_halves(oceans, *range(0, 100, 10))
    reads(south, SOUTH, 90)
    reads(north, NORTH, 30)
    places = [link.next_time("ocean") for link in (south, north)]
    time.sleep(RELEASE)
    run.down()
    for edited in wiring(1, **input), wiring(2, 1, **input):
        refused(run, edited, "only some ranks of air .* rewind, or finish the job")
    put_halves(halves(resume(run, wiring(2, **input)), "ocean"), 100, 110, 120)
    south, north = halves(run, "air")
    assert [link.next_time("ocean") for link in (south, north)] == places
    with pytest.raises(gridlink.StepReleased):
        south.get("ocean", places[1])
    reads(south, SOUTH, 130)
    reads(north, NORTH, 130)
