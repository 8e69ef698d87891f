"""Between polygons and boxes, edges in single precision are taken as given, and keep totals."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.weights import weights
from tests.support.grids.gridfiles import quads
from tests.support.grids.shapes import delivered
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import KINDS, LON, read
from tests.support.plan.totals import TOTAL

LAT = np.linspace(-90, 90, 34)
PAIRS = [("polygons", other)[::way] for other in ("lattice", "boxes") for way in (1, -1)]
CASES = [(kinds, types) for kinds in PAIRS for types in (("f8", "f4"), ("f4", "f8"))]
CASES += [(kinds, ("f4", "f4")) for kinds in PAIRS if "lattice" in kinds]


def grids(kinds, types, strides):
    return [
        KINDS[kind](LON[::step].astype(dtype), LAT[::step].astype(dtype), mask=None)
        for kind, dtype, step in zip(kinds, types, strides, strict=True)
    ]


@pytest.mark.parametrize(("kinds", "types"), CASES, ids="-".join)
@pytest.mark.parametrize("strides", [(1, 1), (1, 3), (3, 1)], ids=str)
def test_a_globe_is_covered_and_keeps_its_total(kinds, types, strides):
    rounded = source, target = grids(kinds, types, strides)
    values = np.random.default_rng(0).random(source.size)
    for method in "conservative", "conservative2":
        coupling = couple(reads={"f": ReadField(source="f", method=method)})
        found, fractions = read(coupling, source, target, values)
        wanted, _ = read(coupling, *grids(kinds, ("f8", "f8"), strides), values)
        np.testing.assert_allclose(fractions, 1, 1e-10)
        np.testing.assert_allclose(found.filled(-1), wanted.filled(-1), 0, 1e-3)
    assert read(TOTAL, *rounded, values)[0].sum() == pytest.approx(values.sum(), 1e-13)
    np.testing.assert_allclose(read(couple(merge_begins=0), *rounded, values)[1], 1, 1e-10)


def triangles(lon, lat):
    corners = (quads(each)[..., [0, 1, 2, 0, 2, 3]] for each in np.meshgrid(lon, lat))
    return Grid.polygons(*(each.reshape(-1, 3) for each in corners))


@pytest.mark.parametrize("kind", ["lattice", "boxes"])
@pytest.mark.parametrize("types", [("f8", "f4"), ("f4", "f8")], ids="-".join)
@pytest.mark.parametrize("stride", [1, 3])
@pytest.mark.parametrize("way", [1, -1])
def test_triangles_keep_each_total(kind, types, stride, way):
    lines = np.array([[300], [40]]) + 0.1 * np.arange(19)
    boxed = KINDS[kind](*lines[:, ::stride].astype(types[0]), mask=None)
    source, target = (boxed, triangles(*lines.astype(types[1])))[::way]
    rows = weights("conservative", source.cells(), target.cells())
    lon, lat = source.cells().centres()
    is_inner = np.maximum(np.abs(lon - 300.9), np.abs(lat - 40.9)) < 0.6
    shares = delivered(rows, source, target) / source.area.ravel()
    np.testing.assert_allclose(shares[is_inner], 1, 1e-12)


@pytest.mark.parametrize("types", [("f8", "f4"), ("f4", "f8")], ids="-".join)
def test_an_edge_that_bulges_into_a_source_once_it_is_moved_takes_its_share(types):
    lines = np.array([[280.1], [60]]) + 0.02 * np.arange(9)
    lon, lat = lines.astype(types[1])
    source, target = triangles(*lines[:, 1:-1].astype(types[0])), triangles(lon[::2], lat)
    assert read(TOTAL, source, target, np.ones(72))[0].sum() == pytest.approx(72, 1e-11)


def test_a_corner_that_is_given_at_two_turns_moves_as_one():
    lon, lat = map(quads, np.meshgrid(LON[140:145].astype("f4"), np.arange(4.0)))
    lon[:, ::2] -= 360
    source = Grid.rectilinear(LON[141:144], [1.5, 2.5])
    found, _ = read(TOTAL, source, Grid.polygons(lon, lat), np.array([1.0, 3]))
    assert found.sum() == pytest.approx(4, 1e-13)


def test_a_polygon_across_a_rings_seam_is_delivered_once():
    source = KINDS["polygons"](np.arange(-1.5, 2), np.arange(3.0), mask=None)
    found, _ = read(TOTAL, source, Grid.rectilinear(LON.astype("f4"), LAT), np.ones(6))
    assert found.sum() == pytest.approx(6, 1e-13)


def test_cells_that_are_padded_to_the_most_corners_have_no_slivers():
    lon, lat = np.array([0, 0.8, 2]), np.arange(5.0)
    corners = (quads(each)[..., [0, 1, 2] + [3] * 61] for each in np.meshgrid(lon, lat))
    target = Grid.polygons(*(each.astype("f4") for each in corners))
    found, _ = read(
        couple(),
        KINDS["polygons"](lon, lat, mask=None),
        target,
        np.ma.masked_equal([0.0, 1] * 4, 0),
    )
    assert found.mask.tolist() == [True, False] * 4


def test_a_corner_that_is_near_a_line_by_chance_stays():
    lon, lat = np.meshgrid(np.arange(4) + 10.00002, np.arange(4) + 40.3)
    target = Grid.polygons(quads(lon + (lat - 40.3) / 7), quads(lat))
    source = Grid.rectilinear(np.arange(9, 16), np.arange(39, 46))
    np.testing.assert_allclose(read(couple(), source, target, np.ones(36))[1], 1, 1e-13)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("apart", [2.9e-5, 2.9e-6])
def test_no_fine_cell_gains_or_loses_over_a_thousandth_at_an_edge(kind, apart):
    steps = 0.003 * np.arange(-2, 3)
    target = KINDS[kind](10 + apart + steps, 45.2 + steps, mask=None)
    source = Grid.rectilinear(np.arange(8, 13), [45, 46])
    found, _ = read(couple(normalize="cell"), source, target, np.ones(4))
    np.testing.assert_allclose(found, 1, 1e-3)


@pytest.mark.parametrize("kind", KINDS)
def test_a_written_map_delivers_a_total_once_at_a_rounded_seam(kind, tmp_path):
    source = Grid.rectilinear([-1, 1], [0.5, 1.5])
    ring, path = KINDS[kind](LON.astype("f4"), [0, 2], mask=None), tmp_path / "map.nc"
    write_map(path, "conservative", source.cells(), ring.cells(), 1)
    coupling = couple({"f": FieldSpec(extensive=True)}, weights=str(path))
    assert read(coupling, source, ring, np.ones(1))[0].sum() == pytest.approx(1, 1e-12)
