"""Regrid workers sum the cells of a coarse reader of a large grid, to the same bits."""

from unittest.mock import patch

import netCDF4
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan import codec
from gridlink.plan.path_choice import value_bytes
from gridlink.plan.summary import summarize
from gridlink.plan.sums import offload
from gridlink.plan.tiling import tiles
from tests.support.plan.cases import cases, splits
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe, tripolar
from tests.support.plan.tiles import needs


@pytest.fixture
def small(monkeypatch):
    monkeypatch.setattr(tiles, "SOURCES", 5_000)
    monkeypatch.setattr(offload, "SOURCES", 5_000)


@settings(deadline=None, max_examples=80)
@given(cases(), splits(), st.integers(3, 40), st.integers(3, 40))
def test_workers_change_neither_the_bits_nor_who_is_needed(case, split, tile, run):
    coupling, source, target, puts = case
    whole = split(coupling, source, target)
    with (
        patch.multiple(tiles, SOURCES=tile, MOST_LANES=0),
        patch.multiple(offload, SOURCES=run, FEWEST=1, COARSER=0),
    ):
        offloaded = split(coupling, source, target)
    for path in ("bundled", "alone"):
        assert bits(offloaded.read(*puts, path=path)) == bits(whole.read(*puts))
    assert needs(offloaded) == needs(whole)
    for shard, schedule in offloaded.schedules.items():
        assert schedule.uncovered == whole.schedules[shard].uncovered


@pytest.mark.parametrize("more", [{}, {"fill": "nearest"}, {"reduce": "mean", "steps": 2}])
def test_workers_serve_several_methods_and_ranks_between_scattered_polygons(more, monkeypatch):
    random = np.random.default_rng(3)
    source = tripolar(random.random((12, 24)) < 0.7)
    target = globe(15, 9, random.random((9, 15)) < 0.8)
    reads = {m: ReadField(source="f", method=m) for m in ("conservative", "bilinear", "nearest")}
    reads["weighted"] = ReadField(source="f", weight_by="share")
    fields = {"f": FieldSpec(dtype="float32"), "share": FieldSpec()}
    coupling = couple(fields, reads, delivery="bundled", **more)
    puts = [
        {
            "f": np.ma.masked_less(random.random(source.size, np.float32), 0.1),
            "share": random.random(source.size),
        }
        for _ in range(more.get("steps", 1))
    ]
    whole = Exchange(coupling, source, target).read(*puts)
    monkeypatch.setattr(tiles, "SOURCES", 10)
    monkeypatch.setattr(offload, "SOURCES", 10)
    monkeypatch.setattr(offload, "COARSER", 1)
    offloaded = Exchange(coupling, source, target, dealt(source, 9, 1), dealt(target, 3, 2), (1, 3))
    assert len(offloaded.workers) == 9
    assert bits(offloaded.read(*puts)) == bits(whole)


def viewer(scale, **settings):
    """The source grid and its shards grow together. Each cell's sources span all of them."""
    source = globe(240 * scale, 120 * scale)
    ranks = 36 * scale**2
    cells = [np.arange(rank, source.size, ranks) for rank in range(ranks)]
    return Exchange(couple(**settings), source, globe(48, 24), cells, shards=(4, 1))


def test_no_broker_has_more_of_a_viewers_sources_when_the_grid_grows(small):
    for exchange in map(viewer, (1, 2)):
        coupling, (schedule,) = exchange.coupling, exchange.schedules.values()
        here = offload.from_workers(schedule)
        assert value_bytes(coupling, here.tables.values()) == 8 * 48 * 24
        assert len(codec.encode(schedule, compact=True)) < 16 * 48 * 24 + 1_500 * len(
            schedule.workers
        )
        assert max(charge.size for charge in schedule.workers.values()) < 8 * 6_000
        assert exchange.most_sources < 15_000
        assert summarize(coupling, [schedule]).bytes == 8 * (exchange.a.size + 48 * 24)


@pytest.mark.parametrize("settings", [{"budget": True}, {"strays": "nearest"}])
def test_what_takes_a_whole_grid_has_no_workers(small, settings):
    assert not viewer(1, **settings).workers


def test_a_reader_whose_grid_is_as_fine_has_no_workers(small):
    grid = globe(240, 120)
    exchange = Exchange(couple(), grid, grid, dealt(grid, 36), shards=(4, 1))
    assert exchange.tiles > 1 and not exchange.workers


def test_no_shard_is_a_worker_of_two_or_reads_the_input_itself():
    producers, consumers = [f"b{k}" for k in range(12)], ["b3", "b7", "c"]
    chosen = [name for each in consumers for name in offload.eligible(each, consumers, producers)]
    assert sorted(chosen) == sorted(set(producers) - set(consumers))


def test_workers_take_their_weights_from_a_map_file(small, tmp_path):
    """Each target cell is the mean of a run of source cells, from the far end of the grid."""
    sources, targets, path = 240 * 120, 48 * 24, tmp_path / "map.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name, size in (("n_a", sources), ("n_b", targets), ("n_s", sources), ("rank", 2)):
            file.createDimension(name, size)
        for side, dims in (("src", (240, 120)), ("dst", (48, 24))):
            file.createVariable(f"{side}_grid_dims", "i4", "rank")[:] = dims
        file.createVariable("row", "i4", "n_s")[:] = np.repeat(np.arange(targets)[::-1], 25) + 1
        file.createVariable("col", "i4", "n_s")[:] = np.arange(sources) + 1
        file.createVariable("S", "f8", "n_s")[:] = 1 / 25
    exchange, put = viewer(1, weights=str(path)), np.random.default_rng(0).random(sources)
    assert exchange.workers
    found, _ = exchange.read({"f": put})["f"]
    np.testing.assert_allclose(found.filled(0), put.reshape(-1, 25).mean(axis=1)[::-1], rtol=1e-13)
