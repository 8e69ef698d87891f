"""Cells at which a grid is degenerate: rows centred on a pole, whole bands, and overrun seams."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from tests.support.grids import shapes
from tests.support.grids.gridfiles import quads
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe

RUNOFF = {"f": FieldSpec(extensive=True)}
FULL_HEIGHT = np.linspace(-90, 90, 7)


def centred_on_the_poles(polygons=False, mask=None):
    """As CAM-FV is."""
    centres = np.arange(0, 360, 10.0), np.linspace(-90, 90, 31)
    edges = np.arange(-5, 360, 10.0), np.clip(np.arange(-93, 94, 6.0), -90, 90)
    if not polygons:
        return Grid.rectilinear(*edges, mask, centres=centres)
    return Grid.polygons(*map(quads, np.meshgrid(*edges)), mask, centres=np.meshgrid(*centres))


def by(method, **settings):
    return couple(reads={"f": ReadField(source="f", method=method)}, **settings)


def read(coupling, source, target, values, **layout):
    return Exchange(coupling, source, target, **layout).read({"f": values})["f"][0]


@pytest.mark.parametrize("pole", [1, -1])
def test_bilinear_blends_a_row_on_the_pole_with_the_next(pole):
    source = centred_on_the_poles(polygons=True)
    target = Grid.rectilinear(np.linspace(1, 361, 91), pole * np.linspace(84, 90, 7))
    lon, lat = source.cells().centres()
    ours = target.cells().centres()
    np.testing.assert_allclose(read(by("bilinear"), source, target, lat), ours[1], atol=0.05)
    wind = {"f": np.sin(np.radians(lon))}
    found = Exchange(by("bilinear"), source, target).read(wind)
    np.testing.assert_allclose(found["f"][0], np.sin(np.radians(ours[0])), atol=0.005)
    scattered = Exchange(by("bilinear"), source, target, dealt(source, 5), dealt(target, 7, 1))
    assert bits(scattered.read(wind)) == bits(found)


@pytest.mark.parametrize("polygons", [False, True])
@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "nearest"])
def test_equal_grids_copy_every_bit(method, polygons):
    for grid in (centred_on_the_poles(polygons), shapes.cube(12) if polygons else globe(360, 90)):
        values = np.random.default_rng(0).normal(size=grid.size) * (np.arange(grid.size) % 7 > 0)
        found = read(by(method), grid, grid, values, targets=dealt(grid, 3))
        assert found.tobytes() == values.tobytes()


@pytest.mark.parametrize("polygons", [False, True])
def test_strays_arrive_once_in_a_row_on_the_pole(tmp_path, polygons):
    is_sea = np.ones((31, 36), bool)
    is_sea[22:30, 20:] = False
    source, target = globe(180, 90), centred_on_the_poles(polygons, is_sea)
    runoff = np.random.default_rng(0).random(source.size)
    found = read(
        couple(RUNOFF, strays="nearest"), source, target, runoff, targets=dealt(target, 5, 1)
    )
    assert found.sum() == pytest.approx(runoff.sum(), rel=1e-12)
    path = tmp_path / "map.nc"
    summary = write_map(path, "conservative", source.cells(), target.cells(), 1, np.inf)
    assert summary.conservation_error < 1e-12


@pytest.mark.parametrize("edges", [[0, 360], [0, 180, 360], [-20, 200, 280, 340], [360, 0]])
@pytest.mark.parametrize("target", [globe(24, 40), shapes.cube(8)])
def test_second_order_conserves_from_bands(edges, target):
    source = Grid.rectilinear(edges, np.linspace(-90, 90, 20))
    heat = 250 + 50 * np.cos(np.radians(source.cells().centres()[1]))
    found = read(by("conservative2"), source, target, heat)
    assert found @ target.area.ravel() == pytest.approx(heat @ source.area.ravel(), rel=1e-12)
    if len(edges) < 4 and target.is_rectilinear:
        assert np.ptp(found.reshape(target.shape), axis=1).max() < 1e-10


@pytest.mark.parametrize("edges", [np.arange(0, 365, 7), np.arange(200, -165, -7)])
@pytest.mark.parametrize("coast", [False, True])
def test_a_column_that_is_partly_past_a_turn_gives_its_whole_total(edges, coast):
    source = Grid.rectilinear(edges, FULL_HEIGHT)
    is_sea = np.broadcast_to((np.arange(72) % 4 < 3) | (not coast), (9, 72))
    target, values = globe(72, 9, is_sea), np.random.default_rng(0).random(source.size)
    found = read(couple(RUNOFF, strays="nearest"), source, target, values)
    assert found.sum() == pytest.approx(values.sum(), rel=1e-12)
    widths = np.radians([7] * 51 + [3])
    true = values @ np.outer(np.diff(np.sin(np.radians(FULL_HEIGHT))), widths).ravel()
    for method in ("conservative", "conservative2"):
        exchange = Exchange(by(method, strays="nearest", budget=True), source, target)
        assert exchange.frames({"f": values})[0].budget("f") == pytest.approx((true, true), 1e-12)


def test_columns_with_which_no_total_can_be_kept_are_refused():
    def overrun(end):
        return Grid.rectilinear(np.arange(0, end + 1, 7), FULL_HEIGHT)

    for coupling, source, target, role in (
        (couple(RUNOFF), overrun(371), globe(8, 4), "producer"),
        (couple(RUNOFF), globe(8, 4), overrun(364), "consumer"),
        (couple(budget=True), globe(8, 4), overrun(364), "consumer"),
    ):
        with pytest.raises(ConfigError, match=f"{role}'s lon_edges .* overlap its first"):
            Exchange(coupling, source, target)


@pytest.mark.parametrize(
    "target", [Grid.rectilinear(np.arange(-30, 391, 30), FULL_HEIGHT), shapes.folded(6)]
)
def test_a_sound_map_to_a_grid_with_repeats_has_no_error(tmp_path, target):
    assert target.cells().repeats().any()
    summary = write_map(
        tmp_path / "map.nc", "conservative", globe(40, 20).cells(), target.cells(), 1
    )
    uncovered = 1 - target.cells().counted().area().sum() / (4 * np.pi)
    assert summary.conservation_error == pytest.approx(uncovered, abs=1e-12)
    assert summary.worst_source_error < 1e-12
