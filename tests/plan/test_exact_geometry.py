"""Grids in double precision are taken as they are, however near their edges lie."""

import numpy as np
import pytest

from gridlink.config.spec import ReadField
from gridlink.grids.edges import ROUND_OFF
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.weights import weights
from tests.support.grids.gridfiles import quads
from tests.support.grids.shapes import delivered
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import IS_SEA, KINDS, LAT, LON, VALUES, read
from tests.support.plan.totals import TOTAL

STEPS = np.arange(-2, 3)
each_source = pytest.mark.parametrize("theirs", KINDS.values(), ids=KINDS)
each_target = pytest.mark.parametrize("ours", KINDS.values(), ids=KINDS)


@each_source
@each_target
@pytest.mark.parametrize("apart", [2.9e-5, 2.9e-6, -1e-7])
@pytest.mark.parametrize("lon", [0, 10.1, 360])
def test_a_fine_cell_beside_an_edge_gets_its_exact_shares(theirs, ours, apart, lon):
    source = theirs(lon + STEPS, 45 + STEPS, mask=None)
    target = ours(lon + apart + 0.003 * STEPS, 45 + apart + 0.003 * STEPS, mask=None)
    found, _ = read(couple(normalize="cell"), source, target, np.ones(16))
    np.testing.assert_allclose(found, 1, ROUND_OFF / 0.003)
    pair = "conservative", source.cells(), target.cells()
    assert weights(*pair).weights.tolist() == weights(*pair, rounding=0).weights.tolist()


@each_source
@each_target
def test_a_centre_beside_a_sources_is_interpolated(theirs, ours):
    source = theirs(10 + 0.1 * STEPS, 0.1 * STEPS, mask=None)
    target = ours(np.array([9.9, 10]) + 2e-5, [0, 0.1], mask=None)
    coupling = couple(reads={"f": ReadField(source="f", method="bilinear")})
    found, _ = read(coupling, source, target, np.arange(16.0) % 4)
    assert found[0] == pytest.approx(1.0002, abs=1e-8)


@each_source
@each_target
@pytest.mark.parametrize("over", [2e-5, -2e-5])
def test_a_ring_that_misses_a_turn_keeps_its_cells_and_counts_a_total_once(theirs, ours, over):
    ring = ours(np.linspace(0, 360 + over, 361), [0, 0.01], mask=None)
    source = theirs(STEPS + 0.5, [-1, 1], mask=None)
    found, _ = read(couple(normalize="cell"), source, ring, np.ones(4))
    np.testing.assert_allclose(found[[0, -1]], 1, 1e-11)
    river = theirs([-0.5, 0.5], [0.002, 0.008], mask=None)
    assert read(TOTAL, river, ring, np.ones(1))[0].sum() == pytest.approx(min(1 + over, 1), 1e-8)


@pytest.mark.parametrize("types", [("f4", "f8"), ("f8", "f4")], ids="-".join)
@pytest.mark.parametrize("way", [1, -1])
def test_the_fine_cells_of_a_lattice_share_their_sources_rounding(types, way):
    lines = (300 + 0.02 * np.arange(136))[::way]
    source = Grid.rectilinear(lines[::45].astype(types[0]), [0, 1])
    target = Grid.rectilinear(lines.astype(types[1]), [0, 1])
    rows = weights("conservative", source.cells(), target.cells())
    assert rows.sources.tolist() == (np.arange(135) // 45).tolist()
    np.testing.assert_allclose(rows.sums(), 1, np.spacing(np.float32(300)) / 0.9)
    np.testing.assert_allclose(delivered(rows, source, target), source.area.ravel(), 1e-13)


@pytest.mark.parametrize("kind", ["lattice", "boxes"])
def test_an_exact_corner_that_rounds_to_a_line_by_chance_stays(kind):
    lines = np.array([[280], [45]]) + 0.1 * np.arange(-3, 7)
    x, y = np.meshgrid(*[0.003 * np.arange(1, 120)] * 2)
    turned = 280 + 45j + (x + 1j * y) * np.exp(0.3j)
    target = Grid.polygons(quads(turned.real), quads(turned.imag))
    source = KINDS[kind](*lines.astype("f4"), mask=None)
    found, _ = read(couple(normalize="cell"), source, target, np.ones(source.size))
    np.testing.assert_allclose(found, 1, ROUND_OFF / 0.003)


def from_radians(lines):
    return np.degrees(np.radians(lines).astype("f4").astype("f8"))


def from_centres(lines):
    half = (lines[1] - lines[0]) / 2
    return sum((lines + way * half).astype("f4").astype("f8") for way in (1, -1)) / 2


@pytest.mark.parametrize(
    ("kind", "derived"), [*((kind, from_radians) for kind in KINDS), ("lattice", from_centres)]
)
def test_edges_that_come_from_32_bit_numbers_are_not_exact(kind, derived):
    ours = KINDS[kind]
    source, target = ours(LON, LAT, mask=None), ours(derived(LON), derived(LAT), mask=None)
    field = np.ma.array(VALUES, mask=~IS_SEA.ravel())
    assert read(couple(), source, target, field)[0].tolist() == field.tolist()


@each_source
@each_target
@pytest.mark.parametrize("steps", [[30] * 3, [10] * 9, [1] * 90, [1] * 50 + [10] * 4], ids=len)
@pytest.mark.parametrize("mapped", [False, True])
def test_a_uniform_flux_from_a_rounded_grid_stays_uniform(theirs, ours, steps, mapped, tmp_path):
    origin = np.array([[280.1], [45.1]])
    source = theirs(*(origin + 0.1 * np.arange(-1, 11)).astype("f4"), mask=None)
    target = ours(*origin + 0.01 * np.cumsum([0, *steps]), mask=None)
    if mapped:
        write_map(tmp_path / "map.nc", "conservative", source.cells(), target.cells(), 1)
    coupling = couple(normalize="cell", weights=str(tmp_path / "map.nc") * mapped)
    np.testing.assert_allclose(read(coupling, source, target, np.ones(121)), 1, 1e-9)


@each_source
@each_target
@pytest.mark.parametrize("types", [("f4", "f8"), ("f8", "f4")], ids="-".join)
@pytest.mark.parametrize("fine", [0.01, 0.001])
def test_a_fine_cell_and_its_coarse_neighbour_move_their_edge_alike(theirs, ours, types, fine):
    origin = np.array([[280.1], [45.1]])
    source = theirs(*(origin + 0.1 * np.arange(1, 6)).astype(types[0]), mask=None)
    steps = np.cumsum([0, *[0.1, 0.1 - fine, fine] * 3])
    target, flux = ours(*(origin + steps).astype(types[1]), mask=None), 1 + np.arange(16.0)
    assert read(TOTAL, source, target, flux)[0].sum() == pytest.approx(flux.sum(), 1e-12)
    received = np.multiply(*read(couple(), source, target, flux)).filled(0) @ target.area.ravel()
    assert received / (flux @ source.area.ravel()) == pytest.approx(1, 1e-12)


@each_source
@pytest.mark.parametrize("kind", ["polygons", "boxes"])
@pytest.mark.parametrize("types", [("f4", "f8"), ("f8", "f4")], ids="-".join)
@pytest.mark.parametrize("strays", ["drop", "nearest"])
def test_fine_polygons_stay_as_given_beside_a_rounded_edge(theirs, kind, types, strays):
    lines = np.array([[280.1], [45.1]]) + 0.01 * np.arange(-2, 23)
    source = theirs(*lines[:, 2::10].astype(types[0]), mask=None)
    target = KINDS[kind](*lines.astype(types[1]), mask=None)
    exact = weights("conservative", source.cells(), target.cells(), rounding=0).sums()
    flux, _ = read(couple(normalize="cell", strays=strays), source, target, np.ones(4))
    np.testing.assert_allclose(flux.filled(0), exact, 1e-9)
    np.testing.assert_allclose(read(couple(), source, target, np.ones(4))[1], exact, 1e-9)
    assert read(TOTAL, source, target, np.ones(4))[0].sum() == pytest.approx(4, 1e-12)
