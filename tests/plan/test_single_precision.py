"""Edges that differ only by the rounding of single precision leave no slivers, and keep totals."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import IS_SEA, KINDS, LAT, LON, VALUES, read

pytestmark = [
    pytest.mark.parametrize("kind", KINDS),
    pytest.mark.parametrize("types", [("f8", "f4"), ("f4", "f8"), ("f4", "f4")], ids="-".join),
]


def grids(kind, types, masks=(None, None), stride=1):
    return [
        KINDS[kind](LON[::step].astype(dtype), LAT[::step].astype(dtype), mask=mask)
        for dtype, mask, step in zip(types, masks, (1, stride), strict=True)
    ]


@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "nearest"])
@pytest.mark.parametrize("mask", [None, IS_SEA], ids=["invalid", "masked"])
def test_a_copy_of_a_grid_gets_each_cells_own_value_or_none(kind, types, method, mask):
    field = np.ma.array(VALUES, mask=~IS_SEA.ravel())
    coupling = couple(reads={"f": ReadField(source="f", method=method)})
    assert read(coupling, *grids(kind, types, (mask, None)), field)[0].tolist() == field.tolist()


@pytest.mark.parametrize("stride", [1, 3])
def test_a_total_is_kept(kind, types, stride):
    is_joined = stride == 1 or kind == "lattice"  # Otherwise a sliver may lie beyond the rim.
    coupling = couple({"f": FieldSpec(extensive=True)}, strays="drop" if is_joined else "nearest")
    found, _ = read(coupling, *grids(kind, types, stride=stride))
    assert found.sum() == pytest.approx(VALUES.sum(), 1e-13 if is_joined else 1e-12)


@pytest.mark.parametrize("west", [-0.4, -0.7, 0.1, 73.3, -280.3])
@pytest.mark.parametrize("strays", ["drop", "nearest"])
def test_a_total_counts_once_across_the_targets_seam(kind, types, west, strays):
    """Some of these rings overlap themselves, and some leave a gap."""
    coupling = couple({"f": FieldSpec(extensive=True)}, strays=strays)
    lon = np.linspace(west, west + 360, 151).astype(types[1])
    ring = KINDS[kind](lon, [0, 2, 2.5 if strays == "nearest" else 4], mask=None)
    for make in KINDS.values():
        source = make((west + np.arange(-1.5, 2)).astype(types[0]), [1, 3], mask=None)
        assert read(coupling, source, ring, np.ones(3))[0].sum() == pytest.approx(3, 1e-13)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("strays", ["drop", "nearest"])
def test_a_flux_is_conserved(kind, types, normalize, strays):
    source, target = grids(kind, types, (None, IS_SEA if strays == "nearest" else None))
    flux = VALUES * (np.arange(source.size) % 150 < 149)  # The last column has two areas.
    if (normalize, strays) == ("cell", "drop"):  # What lies on the rim as given is not conserved.
        flux *= np.pad(np.ones((10, 148)), 1).ravel()
    values, fractions = read(couple(normalize=normalize, strays=strays), source, target, flux)
    received = values.filled(0) * (fractions if normalize == "covered" else 1)
    assert received @ target.area.ravel() == pytest.approx(flux @ source.area.ravel(), 1e-13)


@pytest.mark.parametrize("key", [{"merge_begins": 0}, {"normalize": "cell"}], ids=str)
def test_a_merge_and_a_flux_over_whole_cells_take_the_edges_as_given(kind, types, key):
    source, target = grids(kind, types)
    _, fractions = read(couple(**key), source, target)
    np.testing.assert_allclose(fractions.reshape(12, 150)[1:-1, 1:-1], 1, 1e-12)
    flux = VALUES * np.pad(np.ones((10, 148)), 1).ravel()
    values, fractions = read(couple(**key), source, target, flux)
    received = values * (1 if "normalize" in key else fractions)
    assert received @ target.area.ravel() == pytest.approx(flux @ source.area.ravel(), 1e-13)
