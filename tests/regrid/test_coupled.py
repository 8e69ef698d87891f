"""The weights as models meet them: through a running cluster."""

import numpy as np
import pytest

import gridlink
from gridlink.regrid.weights import weights
from tests.grids import shapes
from tests.harness import results

METHODS = ["conservative", "conservative2", "bilinear", "nearest"]
REAL = "cf_mom6_tripolar_half_degree_areacello.nc", "cf_icon_esm_lr_tas.nc"

RUN = """
[components.ocean]
ranks = {ranks}
[components.ocean.outputs.surface]
every = 1
fields.sst = {{}}
[components.atmosphere]
ranks = 1
"""
INPUT = """
[components.atmosphere.inputs.{0}]
from = "ocean.surface"
method = "{0}"
"""


def couple(start_run, source, target, values, parts):
    """Each ocean rank knows only its own cells' corners."""
    run = start_run(RUN.format(ranks=len(parts)) + "".join(map(INPUT.format, METHODS)))

    def ocean(rank):
        own = parts[rank]
        known = source.lon[own], source.lat[own], source.mask.ravel()[own]
        grid = gridlink.Grid.polygons(*known, cells=own, shape=source.shape)
        with gridlink.join("ocean", grid=grid, cells=own) as link:
            link.put("surface", 0, {"sst": values[own]})

    ranks = run.spawn_all("ocean", ocean)
    with run.join("atmosphere", grid=target) as link:
        found = {method: link.get(method, 0)["sst"].filled(np.nan) for method in METHODS}
    results(ranks)
    return found


@pytest.mark.parametrize("real", [False, True])
def test_a_tripolar_ocean_gives_the_same_bits_however_it_is_split(start_run, real):
    if not real:
        source, target = shapes.with_land(shapes.folded(24)), shapes.voronoi(700)
    elif shapes.REAL_GRIDS.is_dir():
        source, target = (gridlink.Grid.from_file(shapes.REAL_GRIDS / name) for name in REAL)
        source = gridlink.Grid.polygons(
            source.lon, source.lat, source.mask.ravel(), shape=source.shape
        )
    else:
        pytest.skip("the real grid files are absent")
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
