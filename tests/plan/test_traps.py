"""Faults that users of other couplers have met, as small inputs with the right result."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe, tripolar


def test_an_uncovered_cell_is_missing_and_counted_never_zero():
    source = Grid.rectilinear([0, 10], [0, 10])
    target = Grid.rectilinear([0, 10, 20, 30], [0, 10], mask=[True, False, True])
    exchange = Exchange(couple(), source, target)
    frame = exchange.frames({"f": np.array([280.0])})[0]
    assert frame["f"].tolist() == [280, None, None]
    assert np.isnan(frame["f"].data[1:]).all()
    assert frame.fraction("f").tolist() == [1, 0, 0]
    assert exchange.schedules["s0"].uncovered == 1


@pytest.mark.parametrize(("normalize", "value"), [("covered", 300), ("cell", 150)])
def test_half_sea_and_half_land(normalize, value):
    source = Grid.rectilinear([0, 5, 10], [0, 10], mask=[True, False])
    exchange = Exchange(couple(normalize=normalize), source, Grid.rectilinear([0, 10], [0, 10]))
    values, fractions = exchange.read({"f": np.array([300, np.nan])})["f"]
    assert (values.tolist(), fractions.tolist()) == ([value], [0.5])


@pytest.mark.parametrize("kind", ["rectilinear", "polygons"])
def test_a_repeated_cell_on_another_shard_counts_once_and_is_filled_twice(kind):
    def ring(count):
        west = 10.0 * np.arange(count)
        if kind == "rectilinear":
            return Grid.rectilinear(np.append(west, west[-1] + 10), [0, 10])
        lon = west[:, None] + [0, 10, 10, 0]
        return Grid.polygons(lon, np.broadcast_to([0, 0, 10, 10], lon.shape))

    long, short = ring(37), ring(36)
    exchange = Exchange(
        couple(normalize="cell"), long, short, dealt(long, 3), dealt(short, 2), (1, 1)
    )
    values, fractions = exchange.read({"f": np.ones(37)})["f"]
    assert values.tolist() == fractions.tolist() == [1] * 36

    exchange = Exchange(couple(), short, long, dealt(short, 2), dealt(long, 3), (1, 1))
    values, _ = exchange.read({"f": np.arange(36.0) + 5})["f"]
    assert values.tolist() == [*range(5, 41), 5]


def test_two_grids_of_one_shape_each_get_their_own_weights():
    target, put = Grid.rectilinear([10, 20], [0, 10]), {"f": np.array([0.0, 10.0])}
    found = [
        Exchange(couple(), Grid.rectilinear(np.array([0, 10, 20]) + west, [0, 10]), target).read(
            put
        )
        for west in (1, 10, 1)
    ]
    assert [read["f"][0][0] for read in found] == pytest.approx([9, 0, 9])


def test_a_tripolar_grid_gives_the_same_bits_however_it_is_split():
    source, target = tripolar(), globe(18, 9)
    put = {"f": np.random.default_rng(0).random(source.size)}
    for a, b, fields in ((source, target, put), (target, source, {"f": put["f"][: target.size]})):
        found = [
            bits(Exchange(couple(), a, b, dealt(a, ways), dealt(b, ways), (2, 1)).read(fields))
            for ways in (1, 2, 3, 7)
        ]
        assert found[1:] == found[:1] * 3


def test_a_mean_of_one_to_four_is_two_and_a_half():
    exchange = Exchange(couple(steps=4, reduce="mean"), globe(1, 1), globe(1, 1))
    frame = exchange.frames(*({"f": np.array([value])} for value in (1.0, 2.0, 3.0, 4.0)))[0]
    assert (frame["f"][0], frame.time, frame.window) == (2.5, 4, (1, 4))


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("dtype", ["float64", "float32"])
@pytest.mark.parametrize("grid", [globe(30, 17), tripolar()], ids=["rectilinear", "tripolar"])
def test_equal_grids_copy_every_bit(grid, dtype, normalize):
    values = np.random.default_rng(1).normal(size=grid.size).astype(dtype)
    values[:5] = -0.0, np.nan, np.inf, np.finfo(dtype).smallest_subnormal, -np.nan
    coupling = couple({"f": FieldSpec(dtype=dtype)}, normalize=normalize)
    exchange = Exchange(coupling, grid, grid, dealt(grid, 3), dealt(grid, 4, seed=2))
    found, fractions = exchange.read({"f": values})["f"]
    assert found.data.tobytes() == values.tobytes()
    assert not found.mask.any() and (fractions == 1).all()


@pytest.mark.parametrize("reduce", ["mean", "min", "max"])
def test_an_unmasked_nan_is_data_and_a_masked_one_is_not(reduce):
    exchange = Exchange(couple(steps=3, reduce=reduce), globe(2, 1), globe(2, 1))
    usual, odd = {"f": np.full(2, 7.0)}, {"f": np.ma.MaskedArray([np.nan] * 2, [False, True])}
    values, fractions = exchange.read(usual, odd, usual)["f"]
    assert np.isnan(values[0]) and values[1] == 7
    assert fractions.tolist() == [1, 2 / 3]


def test_source_cells_that_overlap_without_being_repeats_are_refused():
    def second_from(west):
        lon = np.array([[0, 10, 10, 0], [west, 20, 20, west]])
        return Grid.polygons(lon, np.array([[0, 0, 10, 10]] * 2))

    target = Grid.rectilinear([8, 12], [2, 8])
    Exchange(couple(), second_from(10 - 1e-5), target)
    with pytest.raises(ConfigError, match=r"cell 0 1\.100 times.* among 0, 1\."):
        Exchange(couple(), second_from(9), target)
