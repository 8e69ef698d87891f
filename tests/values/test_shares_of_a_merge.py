"""A part of a merge counts for the share that it truly has: no round-off, and no cell twice."""

import numpy as np
import pytest

from tests.support.meanings import band, holds, row
from tests.support.stories import globe

SURFACES = """
[components.model]
ranks = 1
outputs.ocean = { every = 1, grid = "sea", fields = { sst = "K", open = "1" } }
outputs.ice = { every = 1, grid = "sea", fields = { tice = "K", cover = "1" } }
outputs.land = { every = 1, grid = "land", fields.t = "K" }

[components.model.inputs.surface]
merge.sea = { from = "model.ocean", fields.t = { from = "sst", weight_by = "open" } }
merge.ice = { from = "model.ice", fields.t = { from = "tice", weight_by = "cover" } }
"""
REST = 'merge.land = { from = "model.land", rest = true }\n'
BESIDE = 'merge.land = "model.land"\n'


def merged(story, keys, grids, cover, land):
    link = story(SURFACES + keys).link("model", grid=grids)
    link.put("ocean", 0, {"sst": np.full(cover.shape, 280.0), "open": (1 - cover).astype(float)})
    link.put("ice", 0, {"tice": np.full(cover.shape, 260.0), "cover": cover.astype(float)})
    link.put("land", 0, {"t": np.full(grids["land"].shape, land)})
    return link.get("surface", 0)


@pytest.mark.parametrize(
    ("precision", "nonsense", "keys"),
    [("f8", 1e36, ""), ("f4", np.nan, ""), ("f4", 1e36, 'normalize = "cell"\nfill = "nearest"')],
)
def test_the_rest_has_no_share_of_the_open_sea(story, precision, nonsense, keys):
    air, sea = globe(32, 16), globe(72, 36)
    cover = np.random.default_rng(1).random(sea.shape).astype(precision)
    frame = merged(story, REST + keys, {"": air, "sea": sea, "land": air}, cover, nonsense)
    assert not frame.fraction("t", part="land").any()
    expected = 280 - 20 * frame.fraction("t", part="ice")
    np.testing.assert_allclose(frame["t"].filled(np.nan), expected, 1e-6)


def test_the_rest_keeps_a_sliver_that_is_truly_its_own(story):
    grids = {"": band(0, 1), "sea": band(0, 0.99999), "land": band(0, 1)}
    frame = merged(story, REST, grids, row(0.25), 1275.0)
    holds(frame, "t", [275.01], [1])


def test_parts_that_are_equally_near_share_a_filled_cell(story):
    grids = {"": band(-1, 0, 1, 2, 3), "sea": band(0, 1), "land": band(2, 3)}
    frame = merged(story, BESIDE + 'normalize = "cell"\nfill = "nearest"', grids, row(0.25), 295.0)
    holds(frame, "t", [275, 275, 285, 295], [0, 1, 0, 1])
