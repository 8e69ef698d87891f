"""Distance and Gaussian weighting, against the formulas worked out cell by cell."""

import itertools
import math

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.config.runfile import parse

RUN = """
[components.ocean]
ranks = 2
outputs.surface = { every = 1, fields = ["sst"] }
[components.atmosphere]
ranks = 1
inputs.sea = { from = "ocean.surface", method = "%s" }
"""


def arc(a, b):
    (x, y), (u, v) = np.radians(a), np.radians(b)
    return math.acos(math.sin(y) * math.sin(v) + math.cos(y) * math.cos(v) * math.cos(x - u))


@pytest.mark.parametrize("method", ["distance(5)", "gaussian(5, 0.3)"])
def test_a_read_weighs_the_nearest_unmasked_sources(start_run, method):
    sea = np.arange(80).reshape(8, 10) % 7 > 0
    source = Grid.rectilinear(np.linspace(0, 50, 11), np.linspace(10, 42, 9), sea)
    target = Grid.rectilinear(np.linspace(3.1, 47.3, 5), np.linspace(12.2, 39.7, 4))
    values = np.random.default_rng(1).random(sea.shape)
    run = start_run(RUN % method)
    for rank, rows in enumerate([slice(3), slice(3, 8)]):
        link = run.join("ocean", rank, grid=source, cells=source.index[rows])
        link.put("surface", 0, {"sst": values[rows]})
    got = run.join("atmosphere", grid=target).get("sea", 0)["sst"].ravel()

    centres = np.transpose(source.cells().centres())
    for value, point in zip(got, np.transpose(target.cells().centres()), strict=True):
        near = sorted(np.flatnonzero(sea), key=lambda cell: arc(point, centres[cell]))[:5]
        d = np.array([arc(point, centres[cell]) for cell in near])
        spacing = np.mean([arc(*pair) for pair in itertools.combinations(centres[near], 2)])
        shares = 1 / d if "distance" in method else np.exp(-(d**2) / (0.6 * spacing**2))
        assert value == pytest.approx(np.average(values.flat[near], weights=shares), rel=1e-10)


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ("distance", "distance(4)"),
        ("Distance( 10 )", "distance(10)"),
        ("gaussian(10,10.0)", "gaussian(10, 10)"),
        ("gaussian(9, 0.50)", "gaussian(9, 0.5)"),
    ],
)
def test_a_method_has_one_spelling(written, meant):
    assert parse(RUN % written).components["atmosphere"].inputs["sea"].fields["sst"].method == meant


@pytest.mark.parametrize(
    "written", ["distance(0)", "gaussian(4)", "gaussian(4, 0.0)", "nearest(2)"]
)
def test_numbers_that_mean_nothing_are_refused(written):
    with pytest.raises(ConfigError, match="1 to 99 neighbours"):
        parse(RUN % written)
