"""A map with strays gives what the input's own key does."""

import numpy as np
import pytest

import gridlink
from tests.harness import cli
from tests.support.grids import shapes
from tests.support.meanings import run_file


def test_a_map_keeps_a_rivers_sum_on_ranks_that_give_their_own_corners(start_run, tmp_path):
    source, target = shapes.regular(12), shapes.with_land(shapes.rotated(8))
    files = [shapes.save(grid, tmp_path / f"{n}.nc") for n, grid in enumerate((source, target))]
    maps = {"all": [], "near": ["--strays-within", "100km"]}
    for name, more in maps.items():
        done = cli("weights", *files, "-o", tmp_path / f"{name}.nc", "--strays", "nearest", *more)
        assert done.returncode == 0, done.stderr
    inputs = {name: f'weights = "{tmp_path}/{name}.nc"' for name in maps}
    inputs["near"] += '\nstrays = "drop"'
    output = 'fields.q = { units = "m3 s-1", extensive = true }'
    text = run_file(output, **inputs) + "[components.c]\nranks = 1\n[components.c.inputs.in]\n"
    run = start_run(text + 'from = "a.out"\nstrays = "nearest"')

    cells = np.arange(target.size)
    corners = (each.reshape(target.size, -1) for each in (target.lon, target.lat))
    own = gridlink.Grid.polygons(*corners, target.mask.ravel(), cells=cells, shape=target.shape)
    where = {"grid": dict.fromkeys(maps, own), "cells": dict.fromkeys(maps, cells)}
    with (
        run.join("a", grid=source) as a,
        run.join("b", **where) as b,
        run.join("c", grid=own, cells=cells) as c,
    ):
        a.put("out", 0, {"q": np.ones(source.shape)})
        mapped = b.get("all", 0)["q"]
        np.testing.assert_allclose(c.get("in", 0)["q"].filled(0), mapped.filled(0), rtol=1e-12)
        assert mapped.sum() == pytest.approx(source.size, rel=1e-12)
        assert b.get("near", 0)["q"].sum() < 0.95 * source.size
