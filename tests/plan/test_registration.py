"""Decompositions that are wrong are named; those that are odd are accepted."""

import tracemalloc

import numpy as np
import pytest

from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan.codec import encode
from gridlink.plan.footprint import find_fault
from gridlink.plan.registration import Tally, register
from tests.support.plan.exchange import Exchange, Side, couple, dealt, globe, tripolar_corners

PRODUCER = ComponentSpec(ranks=2, outputs={"out": couple().output})
GRID = globe(4, 2, np.arange(8) != 0)


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ([[1, 2, 3, 4], [4, 5, 6, 7]], "cell 4 of the grid belongs to both rank 0 and rank 1"),
        ([[1, 2, 3, 4], [4, 6, 7]], "cell 4 of the grid belongs to both"),
        ([[1, 2, 3], [4, 6, 7]], "cell 5 of the grid belongs to no rank"),
        ([[0, 2, 3], [4, 5, 6, 7]], "cell 1 of the grid belongs to no rank"),
    ],
)
@pytest.mark.parametrize("per_shard", [1, 2])
def test_a_cell_without_exactly_one_owner_is_named(cells, message, per_shard):
    side = Side(PRODUCER, GRID, cells, per_shard)
    assert not side.sound
    assert find_fault("ocean", PRODUCER, side.ranks).startswith(f"ocean: {message}")


def test_ranks_whose_masks_differ_are_named():
    side = Side(PRODUCER, [GRID, globe(4, 2)], [[1, 2, 3], [4, 5, 6, 7]], 1)
    assert not side.sound
    assert "differs between rank 0" in find_fault("ocean", PRODUCER, side.ranks)


@pytest.mark.parametrize("per_shard", [1, 2])
def test_the_planner_finds_a_double_owner_among_ranks_with_only_their_own_corners(per_shard):
    lon, lat = (corners.reshape(-1, 4) for corners in tripolar_corners())
    cells = [np.arange(101), np.arange(100, 288)]
    parts = [Grid.polygons(lon[own], lat[own], cells=own, shape=288) for own in cells]
    with pytest.raises(
        ConfigError, match="a: cell 100 of the grid belongs to both rank 0 and rank 1"
    ):
        Exchange(couple(), parts, globe(4, 2), cells, None, (per_shard, 1))


@pytest.mark.parametrize(
    ("cells", "halo", "message"),
    [
        ([1, 2, 2], None, "cell 2 is 2 times among"),
        ([1, 2], [True], r"shaped like the cells, \(2,\)"),
        ([1, 8], None, "cells include 8"),
        ([1.0, 2.0], None, "must be integer"),
    ],
)
def test_a_rank_s_own_mistakes_are_refused_at_once(cells, halo, message):
    with pytest.raises(ConfigError, match=message):
        Side(PRODUCER, GRID, [cells], 1, [halo])


def test_halos_masked_cells_and_empty_ranks_own_nothing_and_are_all_filled():
    cells = [np.array(own, int) for own in ([0, 3, 1, 2, 3, 4], [], [0], [3, 4, 5, 6, 7])]
    halos = [[0, 1, 0, 0, 0, 1], None, None, [1, 0, 0, 0, 0]]
    exchange = Exchange(couple(), GRID, GRID, cells, cells, (1, 1), halos)
    frames = exchange.frames({"f": np.arange(8.0)})
    for rank, own in enumerate(cells):
        assert frames[rank]["f"].tolist() == [cell or None for cell in own]
        assert frames[rank].fraction("f").tolist() == (own > 0).tolist()
    assert exchange.schedules["s3"].tables["s0"].needs == {3: [0]}


def test_a_wholly_masked_producer_leaves_every_cell_missing():
    exchange = Exchange(couple(), globe(4, 2, np.zeros(8, bool)), globe(3, 3))
    assert exchange.frames({"f": np.ones(8)})[0]["f"].mask.all()
    assert exchange.schedules["s0"].uncovered == 9


def test_registrations_follow_the_rank_s_cells_and_footprints_stay_small():
    grid = globe(3600, 2700)
    cells = [np.arange(5_000_000, 5_001_000), np.arange(977, grid.size, 9973)]
    side = Side(PRODUCER, grid, cells, 2)
    assert all(len(encode(each)) < 70_000 for each in side.ranks.values())
    assert len(encode(side.footprints["s0"])) < 1000
    assert encode(Side(PRODUCER, grid, cells, 2).ranks[1]) == encode(side.ranks[1])


def test_a_consumer_may_read_any_cells_twice_or_not_at_all():
    spec = ComponentSpec(ranks=2, inputs={"in": couple().input})
    assert Side(spec, GRID, [[1, 1], *dealt(GRID, 3)[:1]], 1).sound


@pytest.mark.parametrize("land", [0, 750_001])
def test_the_owner_of_the_first_cell_tallies_a_large_grid_without_unpacking_its_mask(land):
    exists = np.arange(3599 * 2699) >= land
    grid, name = globe(3599, 2699, exists), couple().output.grid
    tracemalloc.start()
    try:
        share = register(PRODUCER, {name: grid}, {name: [land]}, {}).grids[name]
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < grid.size / 4
    assert (share.first, share.expected) == (land, Tally.of(np.flatnonzero(exists)))
    assert np.array_equal(share.all_unmasked(), np.flatnonzero(exists))
