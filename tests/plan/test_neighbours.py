"""With models in blocks a shard has few partners, and they are all that its plan needs."""

import netCDF4
import numpy as np
import pytest
from msgspec import structs

from gridlink import Grid
from gridlink.config.spec import ReadField
from gridlink.errors import ConfigError
from gridlink.plan.neighbours import Neighbours
from gridlink.regrid.export import write_map
from tests.support.grids import shapes
from tests.support.plan.exchange import Exchange, couple


def blocks(grid, rows=4, columns=8):
    bands = np.array_split(np.asarray(grid.index), rows)
    return [block.ravel() for band in bands for block in np.array_split(band, columns, axis=1)]


def by(method):
    return {"reads": {"f": ReadField(source="f", method=method)}}


def exchange(coupling, source, target, **more):
    return Exchange(coupling, source, target, blocks(source), blocks(target), (1, 1), **more)


def require_few_and_enough(coupling, source, target, most):
    few, every = (exchange(coupling, source, target, everything=each) for each in (False, True))
    senders = {shard: few.neighbours.senders(shard) for shard in few.b.shards}
    assert np.median([*map(len, senders.values())]) <= most
    for shard in few.a.shards:
        assert few.neighbours.readers(shard) == sorted(s for s in senders if shard in senders[s])
    values = {"f": np.random.default_rng(0).random(source.size)}
    ours, theirs = few.frames(values), every.frames(values)
    for rank in theirs:
        assert ours[rank]["f"].tobytes() == theirs[rank]["f"].tobytes()
    return few


@pytest.mark.parametrize(
    "settings", [by("bilinear"), by("nearest"), by("patch"), by("distance"), {"fill": "nearest"}]
)
def test_a_method_or_a_fill_reaches_only_so_far(settings):
    source, target = shapes.with_land(shapes.regular(96)), shapes.regular(72, west=7)
    require_few_and_enough(couple(**settings), source, target, most=16)


def test_only_the_shard_of_rank_0_hears_from_all_for_a_budget():
    few = require_few_and_enough(couple(budget=True), shapes.regular(24), shapes.regular(20), 9)
    assert len(few.neighbours.senders("s0")) == len(few.a.shards)


@pytest.mark.parametrize("west", [5, -3, 177])
@pytest.mark.parametrize("method", ["conservative", "bilinear"])
def test_shards_of_a_small_region_are_told_apart(west, method):
    source, target = (
        Grid.rectilinear(west + np.linspace(0, 6, 2 * rows + 1), np.linspace(45, 48, rows + 1))
        for rows in (48, 36)
    )
    require_few_and_enough(couple(**by(method)), source, target, most=9)


@pytest.fixture
def far_map(tmp_path):
    """Each target takes the sources on the other side of the globe."""
    grid = shapes.regular(32)
    write_map(path := tmp_path / "map.nc", "nearest", grid.cells(), grid.cells(), 1)
    with netCDF4.Dataset(path, "r+") as file:
        file["col"][:] = np.roll(grid.index, 32, axis=1).ravel()[file["col"][:] - 1] + 1
    return couple(weights=str(path)), grid


def test_a_map_reaches_the_sources_that_it_links_wherever_they_are(far_map):
    coupling, grid = far_map
    few = require_few_and_enough(coupling, grid, grid, most=10)
    values = np.arange(grid.size, dtype=float)
    got = few.frames({"f": values})[0]["f"]
    assert (got == np.roll(grid.index, 32, axis=1).ravel()[blocks(grid)[0]]).all()
    with pytest.raises(ConfigError, match="has changed since the job began"):
        few.b.footprints["s0"].whereabouts.refuse_other_links(coupling, np.array([grid.size - 1]))


def test_a_shard_that_an_earlier_release_measured_keeps_all_its_partners(far_map):
    coupling, grid = far_map
    made = exchange(coupling, grid, grid)
    old = made.a.footprints | {"s3": structs.replace(made.a.footprints["s3"], whereabouts=None)}
    for each in coupling, couple(**by("bilinear")):
        neighbours = Neighbours(each, {"a": old, "b": made.b.footprints})
        assert len(neighbours.senders("s9")) == len(neighbours.readers("s9")) == len(old)
