"""The weights as models meet them: through a running cluster."""

from contextlib import ExitStack
from itertools import product

import numpy as np
import pytest

import gridlink
from gridlink.regrid.weights import weights
from tests.support.grids import shapes
from tests.support.grids.coupled import METHODS, RUN, couple

REAL = "cf_mom6_tripolar_half_degree_areacello.nc", "cf_icon_esm_lr_tas.nc"
MODEL = """
[components.{name}]
ranks = {ranks}
outputs.state = {{ every = 1, fields.x = {{}} }}
inputs.other = {{ from = "{other}.state", lag = {lag} }}
"""


def ocean_and_atmosphere(real):
    if not real:
        return shapes.with_land(shapes.folded(24)), shapes.voronoi(700)
    if not shapes.REAL_GRIDS.is_dir():
        pytest.skip("the real grid files are absent")
    return [gridlink.Grid.from_file(shapes.REAL_GRIDS / name) for name in REAL]


@pytest.mark.parametrize("real", [False, True])
def test_a_tripolar_ocean_gives_the_same_bits_however_it_is_split(start_run, real):
    source, target = ocean_and_atmosphere(real)
    if real:
        source = gridlink.Grid.polygons(
            source.lon, source.lat, source.mask.ravel(), shape=source.shape
        )
    index = np.asarray(source.index)
    values = np.where(source.mask.ravel(), shapes.smooth(source.cells().points()), np.nan)
    splits = [
        [index.ravel()],
        [part.ravel() for part in np.array_split(index, 2, axis=1)],  # cut at the grid's poles
        [index.ravel()[rank::3] for rank in range(3)],
        np.array_split(index.ravel(), 7),
    ]
    first, *others = (couple(start_run, source, target, values, s) for s in splits[2 * real :])
    for method in METHODS:
        rows = weights(method, source.cells(), target.cells())
        expected = shapes.integrate(rows, values) / np.where(rows.sums(), rows.sums(), np.nan)
        np.testing.assert_allclose(first[method], expected, rtol=1e-13)
        assert all(other[method].tobytes() == first[method].tobytes() for other in others)


def run_both_ways(start_run, grids, splits, lose_broker=False):
    """Each model moves towards what it reads, so one wrong bit spreads. Returns the last states."""
    ocean, air = splits
    run = start_run(
        MODEL.format(name="ocean", ranks=len(ocean), other="air", lag=1)
        + MODEL.format(name="air", ranks=len(air), other="ocean", lag=0)
    )
    states = [shapes.smooth(grids[0].cells().points()), np.zeros(grids[1].size)]
    with ExitStack() as joined:
        ranks = [
            (joined.enter_context(run.join(name, rank, grid=grid, cells=cells)), state, cells)
            for name, grid, state, split in zip(
                ("ocean", "air"), grids, states, splits, strict=True
            )
            for rank, cells in enumerate(split)
        ]
        for t in range(4):
            for link, state, cells in ranks:
                link.put("state", t, {"x": state[cells]})
            if lose_broker and t == 1:
                run.kill_broker(run.holders("ocean")[0])
            for link, state, cells in ranks:
                if link.due("other", t):
                    frame = link.get("other", t)
                    pull = frame.fraction("x") * (frame["x"] - state[cells]).filled(0)
                    state[cells] += pull / 2
    return states


@pytest.mark.parametrize("real", [False, True])
def test_a_two_way_run_has_the_same_bits_in_three_splits_and_after_a_brokers_loss(start_run, real):
    grids = ocean_and_atmosphere(real)
    sea, air = (np.asarray(grid.index) for grid in grids)
    shuffled = np.random.default_rng(0).permutation(air.ravel())
    whole = [sea.ravel()], [air.ravel()]
    blocks = [part.ravel() for part in np.array_split(sea, 4, axis=1)], np.array_split(air, 2)
    scattered = [sea.ravel()[rank::3] for rank in range(3)], np.array_split(shuffled, 5)

    first = run_both_ways(start_run, grids, whole)
    assert 0.5 < np.mean(first[1] > 0) < 1, "the air must warm over the sea, and not over land"
    for splits, lose_broker in (blocks, False), (scattered, False), (blocks, True):
        states = run_both_ways(start_run, grids, splits, lose_broker)
        for state, expected in zip(states, first, strict=True):
            np.testing.assert_array_equal(state.view(np.uint64), expected.view(np.uint64))


def test_every_method_and_reduction_keeps_its_bits_through_a_loss_in_mid_window(start_run):
    source, target = ocean_and_atmosphere(real=False)
    inputs = list(product(METHODS, ["instant", "mean", "sum", "min", "max"]))
    text = RUN.format(ranks=2) + "".join(
        f'inputs.{method}_{reduce} = {{ from = "ocean.surface", every = 6, reduce = "{reduce}", '
        f'method = "{method}", fill = "nearest" }}\n'
        for method, reduce in inputs
    )
    parts = np.array_split(np.arange(source.size), 2)

    def reads(lose_broker):
        run, chance = start_run(text), np.random.default_rng(0)
        with ExitStack() as joined:
            air = joined.enter_context(run.join("atmosphere", grid=target))
            ocean = [run.join("ocean", r, grid=source, cells=own) for r, own in enumerate(parts)]
            for link in ocean:
                joined.enter_context(link)
            for t in range(7):
                sst = np.ma.masked_less(chance.random(source.size), 0.2)
                for link, own in zip(ocean, parts, strict=True):
                    link.put("surface", t, {"sst": sst[own]})
                if lose_broker and t == 5:
                    run.kill_broker(run.holders("ocean")[0])
            for method in METHODS:
                air.get(f"{method}_instant", 0)
            return [air.get(f"{method}_{reduce}", 6)["sst"] for method, reduce in inputs]

    for found, expected in zip(reads(lose_broker=True), reads(lose_broker=False), strict=True):
        assert expected.count() > target.size / 2
        assert found.filled(-1).tobytes() == expected.filled(-1).tobytes()
