"""A shard that reads much of a large grid is planned tile by tile, to the same bits."""

from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan import codec
from gridlink.plan.tiling import tiles
from tests.support.plan.cases import cases, splits
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe, tripolar
from tests.support.plan.tiles import needs


@settings(deadline=None, max_examples=60)
@given(cases(), splits(), st.integers(3, 40))
def test_tiles_change_neither_the_bits_nor_who_is_needed(case, split, sources):
    coupling, source, target, puts = case
    whole = split(coupling, source, target)
    with patch.multiple(tiles, SOURCES=sources, MOST_LANES=0):
        tiled = split(coupling, source, target)
    for path in ("bundled", "alone"):
        assert bits(tiled.read(*puts, path=path)) == bits(whole.read(*puts))
    assert needs(tiled) == needs(whole)
    for shard, schedule in tiled.schedules.items():
        assert schedule.uncovered == whole.schedules[shard].uncovered


@pytest.mark.parametrize("coast", [{}, {"fill": "nearest"}, {"strays": "nearest"}])
def test_tiles_serve_several_methods_at_once_between_scattered_polygons(coast, monkeypatch):
    random = np.random.default_rng(3)
    source = tripolar(random.random((12, 24)) < 0.7)
    target = globe(15, 9, random.random((9, 15)) < 0.8)
    reads = {m: ReadField(source="f", method=m) for m in ("conservative", "bilinear", "nearest")}
    coupling = couple({"f": FieldSpec()}, reads, delivery="bundled", **coast)
    put = {"f": random.random(source.size)}
    whole = Exchange(coupling, source, target).read(put)
    monkeypatch.setattr(tiles, "SOURCES", 10)
    tiled = Exchange(coupling, source, target, dealt(source, 5, 1), dealt(target, 3, 2), (2, 3))
    assert tiled.tiles > 5
    assert bits(tiled.read(put)) == bits(whole)


def test_a_viewer_is_planned_with_a_bounded_part_of_the_source_grid(monkeypatch):
    monkeypatch.setattr(tiles, "SOURCES", 10_000)
    source = globe(500, 300)
    exchange = Exchange(couple(), source, globe(180, 90), dealt(source, 40), shards=(10, 1))
    assert exchange.most_sources < 20_000
    assert np.allclose(exchange.read({"f": np.ones(source.size)})["f"][0].filled(0), 1)


def test_a_shard_that_can_have_lanes_is_planned_whole(monkeypatch):
    monkeypatch.setattr(tiles, "SOURCES", 100)
    source = globe(100, 60)
    exchange = Exchange(couple(), source, globe(18, 9), dealt(source, 4))
    assert exchange.tiles == 1 and exchange.schedules["s0"].direct


@pytest.mark.parametrize("shape", [[5], [3], [-1], [1 << 40]])
def test_a_compact_array_of_another_size_than_it_claims_is_refused(shape):
    dtype, _, data, form = msgpack.decode(codec.encode(np.arange(4), compact=True))
    with pytest.raises(ValueError):
        codec.decode(msgpack.encode((dtype, shape, data, form)), np.ndarray)
