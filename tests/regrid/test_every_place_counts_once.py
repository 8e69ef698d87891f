"""Reduced grids and folds cover the sphere once, and cells that truly overlap are refused."""

from contextlib import suppress

import numpy as np
import pytest

import gridlink
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.regrid.overlaps import refuse_overlaps
from gridlink.regrid.weights import weights
from tests.harness import cli, results
from tests.support.grids import shapes
from tests.support.grids.coupled import INPUT, METHODS, RUN, couple
from tests.support.grids.gridfiles import EAST, NORTH, quads, write
from tests.support.grids.overlapping import FGOALS, O24, octahedral, overlapping


def test_an_octahedral_grid_has_the_area_of_the_sphere():
    assert O24.area.sum() == pytest.approx(4 * np.pi, rel=1e-14)
    assert octahedral(24, np.float32).area.sum() == pytest.approx(4 * np.pi, rel=1e-7)


@pytest.mark.parametrize("method", ["conservative", "conservative2"])
@pytest.mark.parametrize(
    "other",
    [
        shapes.regular(180),
        shapes.regular(18, west=-185),
        Grid.rectilinear([0, 360], [-90, 90]),
        shapes.cube(8),
        shapes.rotated(12),
        shapes.voronoi(300),
        octahedral(7),
    ],
)
def test_an_octahedral_grid_covers_any_other_once_and_is_covered_once(other, method):
    for source, target in ((O24, other), (other, O24)):
        rows = weights(method, source.cells(), target.cells())
        np.testing.assert_allclose(rows.sums(), 1, atol=1e-11)
        refuse_overlaps(source.cells(), rows.sources, "the source")


@pytest.mark.parametrize("method", ["conservative2", "bilinear"])
def test_an_octahedral_source_is_of_second_order(method):
    coarse, fine = (shapes.mean_error(method, octahedral(n), shapes.cube(n)) for n in (24, 48))
    assert coarse / fine > 3


def test_ranks_that_know_only_their_part_of_an_octahedral_grid_cover_the_target(start_run):
    grid, target = octahedral(8), shapes.regular(30)
    values = np.sin(np.radians(grid.lat)).mean(axis=1)
    found = couple(start_run, grid, target, values, np.array_split(np.arange(grid.size), 3))
    for method in METHODS:
        expected = shapes.integrate(weights(method, grid.cells(), target.cells()), values)
        np.testing.assert_allclose(found[method].ravel(), expected, atol=1e-12)
    northern = (found["conservative"] * target.area)[15:].sum()
    assert northern == pytest.approx(np.pi, rel=1e-12)


def test_columns_that_line_up_keep_their_great_circles():
    lon, lat = shapes.regular(6).cells().corner_degrees()
    assert not Grid.polygons(lon, lat).parallels
    exact = Grid.polygons(lon, lat, parallels=True)
    np.testing.assert_allclose(exact.area, shapes.regular(6).area.ravel(), rtol=1e-13)
    with pytest.raises(ConfigError, match="two meridians"):
        Grid.polygons(shapes.cube(2).lon, shapes.cube(2).lat, parallels=True)


def folded_centres(columns=36):
    """Rows of ellipses that close on the line between two poles; the first row lies on it."""
    w = np.cosh(0.1 * np.arange(12)[:, None] + 2j * np.pi * np.arange(columns) / columns) / 4
    return np.degrees(np.angle(w)), 90 - 2 * np.degrees(np.arctan(abs(w)))


@pytest.mark.parametrize(
    "stored", [np.asarray, np.flipud, np.transpose, lambda x: np.roll(x, 7, axis=1)]
)
def test_centres_on_a_fold_are_repeats(tmp_path, stored):
    lon, lat = folded_centres()
    sst = np.ones(lon.shape)
    sst[:2, [0, 18]] = np.nan  # the poles are on land
    variables = {"lon": (lon, EAST), "lat": (lat, NORTH), "sst": (sst, {})}
    variables = {name: ("y x", stored(values), own) for name, (values, own) in variables.items()}
    cells = Grid.from_file(write(tmp_path / "g.nc", variables)).cells()
    assert cells.repeats().sum() == 17
    arctic = Grid.rectilinear(np.arange(0, 361, 10), [70, 80, 90]).cells()
    np.testing.assert_allclose(weights("conservative", cells, arctic).sums(), 1, atol=1e-11)


@pytest.mark.skipif(not FGOALS.exists(), reason="the published file is absent")
def test_a_published_fold_without_bounds_counts_once():
    cells = Grid.from_file(FGOALS).cells()
    cover = weights("conservative", cells, shapes.regular(180).cells()).sums().reshape(180, 360)
    assert cover.max() < 1 + 1e-6 and cover[-3:].min() > 1 - 1e-6
    refuse_overlaps(cells, cells.index, "the source")


def test_the_command_writes_no_map_of_cells_that_overlap(tmp_path):
    files = tmp_path / "a.nc", tmp_path / "b.nc"
    shapes.save(overlapping(), files[0])
    shapes.save(shapes.regular(3), files[1])
    done = cli("weights", *files, "-o", tmp_path / "map.nc")
    assert done.returncode and "overlap, and would count twice" in done.stderr
    assert sorted(tmp_path.iterdir()) == list(files)


def joined(*grids):
    corners = [grid.cells().corner_degrees() for grid in grids]
    return Grid.polygons(*map(np.concatenate, zip(*corners, strict=True))).cells()


@pytest.mark.parametrize(
    "extra",
    [
        Grid.rectilinear([31, 32], [41, 42]),
        Grid.rectilinear([100, 110, 120], [-5, 5, 15]),
        shapes.cube(3),
    ],
)
def test_a_patch_or_a_second_mesh_within_a_grid_is_refused(extra):
    cells = joined(shapes.cube(8), extra)
    with pytest.raises(ConfigError, match=r"2\.000 times"):
        refuse_overlaps(cells, cells.index, "the source")


def test_a_mesh_that_doubles_back_on_itself_is_refused():
    x, y = np.meshgrid([0, 4, 8, 5, 9, 13.0], [0, 1, 2.0])
    cells = Grid.polygons(quads(x), quads(y + x / 10)).cells()
    with pytest.raises(ConfigError, match="count twice"):
        refuse_overlaps(cells, cells.index, "the source")


def test_a_rank_with_one_row_of_a_reduced_grid_is_told_to_say_so(start_run):
    grid = octahedral(2)
    run = start_run(RUN.format(ranks=2) + INPUT.format("conservative"))

    def ocean(rank):
        own = np.split(np.arange(grid.size), [20])[rank]
        part = Grid.polygons(grid.lon[own], grid.lat[own], cells=own, shape=grid.size)
        with suppress(ConfigError), gridlink.join("ocean", grid=part, cells=own) as link:
            link.put("surface", 0, {"sst": np.ones(len(own))})

    ranks = run.spawn_all("ocean", ocean)
    with (
        pytest.raises(ConfigError, match="parallels=True"),
        run.join("atmosphere", grid=shapes.regular(3)) as link,
    ):
        link.get("conservative", 0)
    results(ranks)
