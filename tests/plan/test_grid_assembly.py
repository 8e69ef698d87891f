"""A large grid is put together in the run's folder, a part at a time, and is the same grid."""

import os
import tracemalloc
from unittest.mock import Mock

import numpy as np
import pytest

from gridlink import Grid
from gridlink.config.spec import ComponentSpec
from gridlink.errors import Timeout
from gridlink.plan import codec
from gridlink.plan.grid_assembly import LARGE, assembled
from gridlink.plan.registration import register
from gridlink.plan.registration_set import whole_grid
from tests.support.grids import shapes
from tests.support.plan.exchange import couple

SPEC = ComponentSpec(ranks=3, inputs={"in": couple().input})


def with_extras(grid):
    cells, random = grid.cells(), np.random.default_rng(0)
    extras = {"model_area": 1.01 * cells.area(), "angle": random.uniform(0, 90, grid.size)}
    if grid.is_rectilinear:
        return Grid.rectilinear(
            grid.lon, grid.lat, grid.mask, centres=cells.centre_lines(), **extras
        )
    return Grid.polygons(
        grid.lon, grid.lat, cells.mask, centres=cells.centres(), shape=grid.shape, **extras
    )


def scattered(grid):
    """No rank has the cells of the second batch, nor a few others."""
    index = np.random.default_rng(1).permutation(np.r_[: 1 << 15, 1 << 16 : grid.size])[99:]
    return [register(SPEC, {"": grid}, {"": own}, {}) for own in np.array_split(index, 3)]


def with_halos_that_differ(grid):
    """Each rank gives its own corners, and a halo in another turn. The last has a fifth corner."""
    ranks = []
    for rank, own in enumerate(np.array_split(np.arange(grid.size), 3)):
        index = np.arange(max(own[0] - 500, 0), min(own[-1] + 500, grid.size))
        cells, halo = grid.cells(index), ~np.isin(index, own)
        slots = [0, 1, 2, 3, 3][: 4 + rank // 2]
        lon, lat = (cells.lon + 360 * halo[:, None])[:, slots], cells.lat[:, slots]
        part = Grid.polygons(lon, lat, cells.mask, cells=index, shape=grid.shape, parallels=False)
        ranks.append(register(SPEC, {"": part}, {"": index}, {"": halo}))
    return ranks


def content(grid, index=None):
    return grid.digest, codec.encode(grid.cells(index)), bytes(grid.packed_mask())


def fetcher(ranks):
    return Mock(side_effect=lambda: iter([ranks[:2], ranks[2:]]))


@pytest.fixture(scope="module")
def ranks():
    return with_halos_that_differ(shapes.folded(190))


@pytest.mark.parametrize(
    "make",
    [
        lambda: with_halos_that_differ(shapes.rotated(190)),
        lambda: with_halos_that_differ(shapes.with_land(shapes.folded(190))),
        lambda: scattered(with_extras(shapes.with_land(shapes.rotated(190)))),
        lambda: scattered(with_extras(shapes.with_land(shapes.regular(190)))),
        lambda: scattered(shapes.regular(190)),
    ],
)
def test_it_has_the_digest_and_the_cells_of_one_made_in_memory(tmp_path, make):
    whole, fetch = whole_grid(ranks := make(), ""), fetcher(ranks)
    some = np.arange(5, whole.size, 7)
    for _ in range(2):
        grid = assembled(tmp_path, "sea", "", LARGE, b"1", fetch)
        assert content(grid, some) == content(whole, some)
        assert (grid.repeats(some) == whole.cells().repeats()[some]).all()
        assert content(grid) == content(whole)
    assert fetch.call_count == 1


def test_a_copy_of_other_registrations_is_replaced(tmp_path, ranks):
    others = scattered(shapes.regular(190))
    for origin, each in (b"1", ranks), (b"2", others):
        grid = assembled(tmp_path, "sea", "", LARGE, origin, fetcher(each))
        assert content(grid) == content(whole_grid(each, ""))
    assert len([each for each in (tmp_path / "grids").iterdir() if not each.suffix]) == 1


def test_damage_and_a_full_disk_cost_only_memory(tmp_path, ranks, monkeypatch):
    grid, whole = assembled(tmp_path, "sea", "", LARGE, b"", fetcher(ranks)), whole_grid(ranks, "")
    (copy,) = (each for each in (tmp_path / "grids").iterdir() if not each.suffix)
    with copy.open("r+b") as file:
        file.seek(copy.stat().st_size // 3)
        file.write(b"damage")
    assert content(grid, np.arange(grid.size)) == content(whole)
    assert not copy.exists()
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError))
    assert content(assembled(tmp_path, "sea", "", LARGE, b"", fetcher(ranks))) == content(whole)


def test_nothing_is_kept_while_a_rank_has_not_joined(tmp_path, ranks):
    def fetch():
        yield ranks[:2]
        raise Timeout("not yet")

    with pytest.raises(Timeout):
        assembled(tmp_path, "sea", "", LARGE, b"", fetch)
    assert [each.suffix for each in (tmp_path / "grids").iterdir()] == [".lock"]


def test_the_memory_that_it_takes_does_not_grow_with_the_grid(tmp_path):
    def peak(shards):
        def share(number):
            index = np.arange(40_000) + 40_000 * number
            row, column = (each[:, None] for each in np.divmod(index, 1000))
            corners = 0.1 * np.add(column, [0, 1, 1, 0]), 0.1 * np.add(row, [0, 0, 1, 1])
            grid = Grid.polygons(*corners, cells=index, shape=40_000 * shards, parallels=False)
            return [register(SPEC, {"": grid}, {"": index}, {})]

        tracemalloc.start()
        try:
            fetch = Mock(side_effect=lambda: map(share, range(shards)))
            grid = assembled(tmp_path, "sea", "", LARGE, bytes(shards), fetch)
            assert not grid.repeats(np.arange(1000)).any()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak(10) - peak(3) < 5 * 7 * 40_000
