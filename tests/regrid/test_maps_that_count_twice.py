"""A run refuses weights that count a place twice or link far cells, from a map or without one."""

import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.weights import weights
from tests.support.grids import shapes
from tests.support.grids.gridfiles import write
from tests.support.grids.overlapping import FGOALS, O24, overlapping
from tests.support.plan.exchange import Exchange, couple

GLOBE = shapes.regular(3)


def bare_map(path, source, target, row, column, weight):
    variables = {"row": row + 1, "col": column + 1, "S": weight}
    variables = {name: ("n_s", values) for name, values in variables.items()}
    variables["src_grid_dims"] = ("src_rank", source.shape[::-1])
    variables["dst_grid_dims"] = ("dst_rank", target.shape[::-1])
    return str(write(path, variables, map_method="Conservative remapping"))


def naive_map(path, source, target):
    """As other tools make it: each source cell's overlaps, as if it were alone."""
    each = [weights("conservative", source.cells([n]), target.cells()) for n in range(source.size)]
    entries = zip(*((rows.targets(), rows.sources, rows.weights) for rows in each), strict=True)
    return bare_map(path, source, target, *map(np.concatenate, entries))


def ones(source, target, **settings):
    exchange = Exchange(couple(normalize="cell", **settings), source, target)
    return exchange.frames({"f": np.ones(source.size)})[0]["f"]


def test_an_overlap_under_a_target_that_is_mostly_uncovered_is_refused(tmp_path):
    source = overlapping()
    for settings in ({}, {"weights": naive_map(tmp_path / "map.nc", source, GLOBE)}):
        with pytest.raises(ConfigError, match="overlap, and would count twice"):
            ones(source, GLOBE, **settings)


def test_a_map_that_weighs_both_copies_of_a_cell_is_refused(tmp_path):
    source = Grid.polygons([[0, 10, 10, 0]] * 2, [[0, 0, 10, 10]] * 2)
    with pytest.raises(ConfigError, match="counts source cells twice"):
        ones(source, GLOBE, weights=naive_map(tmp_path / "map.nc", source, GLOBE))


def test_a_map_with_no_coordinates_is_refused_for_a_flipped_grid(tmp_path):
    source, target = shapes.regular(18), shapes.regular(12)
    rows = weights("conservative", source.cells(), target.cells())
    path = bare_map(tmp_path / "map.nc", source, target, rows.targets(), rows.sources, rows.weights)
    np.testing.assert_allclose(ones(source, target, weights=path), 1)
    with pytest.raises(ConfigError, match="far apart"):
        ones(Grid.rectilinear(source.lon, source.lat[::-1]), target, weights=path)


@pytest.mark.parametrize("rows", [18, 180])
def test_an_octahedral_field_of_one_arrives_as_one(rows):
    np.testing.assert_allclose(ones(O24, shapes.regular(rows)), 1, atol=1e-12)


@pytest.mark.skipif(not FGOALS.exists(), reason="the published file is absent")
def test_a_map_written_from_a_published_fold_never_gives_more_than_one(tmp_path):
    source, target = Grid.from_file(FGOALS), shapes.regular(90)
    write_map(tmp_path / "map.nc", "conservative", source.cells(), target.cells(), 1)
    found = ones(source, target, weights=str(tmp_path / "map.nc"))
    assert found.max() == pytest.approx(1, abs=1e-6)
