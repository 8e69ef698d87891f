import tracemalloc
from collections import Counter

import numpy as np
import pytest
from msgspec import structs

from gridlink.apps.demo.decomposition import blocks, dealt
from gridlink.apps.demo.lattice import Continents, Lattice
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.scenario import HALVARD, LARGE, MODELS
from gridlink.apps.demo.wiring import FEEDS, run_file
from gridlink.apps.demo.world import World
from gridlink.config import runfile
from gridlink.config.coupling import couplings


def owners(split, ranks, size):
    owner = np.full(size, -1)
    for rank in range(ranks):
        assert (owner[split(rank)] == -1).all()
        owner[split(rank)] = rank
    assert (owner >= 0).all()
    return owner


@pytest.mark.parametrize("shape", [(18, 36), (500,), (6, 4, 4)])
@pytest.mark.parametrize("loads", [[1], [1] * 12, [1] * 23, [1, 10, 1, 1, 1, 1], [1] * 200])
def test_blocks_give_each_cell_to_one_rank(shape, loads):
    size = np.prod(shape)
    assert len(owners(blocks(shape, loads), len(loads), size)) == size


@pytest.mark.parametrize("size", [5, 400_001])
def test_cells_are_dealt_group_by_group(size):
    groups = np.random.default_rng(0).integers(0, 300, size, np.uint16)
    order = np.argsort(groups, kind="stable")
    split = dealt(groups, 7)
    for rank in range(7):
        assert np.array_equal(split(rank), np.sort(order[rank::7]))


def test_halvards_ocean_is_cut_into_equal_blocks():
    split = World(HALVARD).split("ocean")
    assert {split(rank).shape for rank in range(384)} == {(45, 60)}


def test_every_ocean_rank_has_sea_under_every_atmosphere_rank_in_the_dense_layout():
    world = World(structs.replace(HALVARD, layout="dense"))
    ocean = owners(world.split("ocean"), 384, 720 * 1440).reshape(720, 1440)
    air = owners(world.split("atmosphere"), 512, 180 * 360).reshape(180, 360)
    pairs = ocean * 512 + air.repeat(4, axis=0).repeat(4, axis=1)
    sea = world.domains["ocean"].grid.mask
    assert sea.mean() == pytest.approx(0.7, abs=0.02)
    assert len(np.unique(pairs[sea])) == 196_608


@pytest.mark.parametrize(("scenario", "each"), [(HALVARD, 16), (LARGE.scaled(0.25), 10)])
def test_the_models_fill_the_machines_evenly(scenario, each):
    load = Counter(
        scenario.machine(name, rank) for name in MODELS for rank in range(scenario.ranks[name])
    )
    assert load == dict.fromkeys(range(scenario.machines), each)


def test_a_fraction_of_the_large_run_keeps_the_cells_of_a_rank():
    part = LARGE.scaled(0.06)
    assert part.machines == 60
    assert np.prod(part.ocean_shape) / part.ranks["ocean"] == pytest.approx(2430, rel=0.02)


def test_the_demo_expects_the_reads_that_its_run_file_declares():
    run = runfile.parse(run_file(HALVARD), "demo.toml")
    for coupling in couplings(run.components).values():
        feed = FEEDS[coupling.consumer][coupling.name]
        assert list(coupling.input.fields) == list(feed.scales)
        assert feed.reads(96) == [t for t in range(0, 96 * 1800 + 1, 1800) if coupling.exists(t)]


@pytest.mark.parametrize("shape", [(2, 3), (27, 36), HALVARD.ocean_shape, LARGE.ocean_shape])
def test_the_land_is_the_same_cell_by_cell_as_in_the_whole_mask(shape):
    land = Continents(Lattice(*shape))
    for row, sea in enumerate(land.mask()):
        assert (land.is_sea(np.array(row), np.arange(len(sea))) == sea).all()


def test_an_atmosphere_rank_of_the_large_run_makes_nothing_of_the_oceans_size():
    tracemalloc.start()
    try:
        world = World(LARGE)
        Model(world, "atmosphere", 2000, world.split("atmosphere")(2000), None)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < np.prod(LARGE.ocean_shape) / 8
