"""Published grid files, against the counts and coverage that were stated with them."""

import numpy as np
import pytest

from gridlink.grids.grid import Grid
from gridlink.grids.polygons import vectors
from tests.support.grids.gridfiles import refusal
from tests.support.grids.shapes import REAL_GRIDS

pytestmark = pytest.mark.skipif(
    not REAL_GRIDS.is_dir(), reason="the published grid files are absent"
)

TEMPEST, SCRIP_MAP = (
    "weights_tempest_cs20_to_triangles.nc",
    "weights_scrip_torc_to_lmdz_bilinear.nc",
)

# file, options, shape, unmasked cells (None: all), their share of the sphere
SETS = [
    ("scrip_gaussian_t42.nc", {}, (64, 128), None, 1),
    ("scrip_pop43_displaced_pole_radians.nc", {}, (128, 192), 16_203, 0.7007),
    ("scrip_pop43_displaced_pole_radians.nc", {"mask": False}, (128, 192), None, 0.9816),
    ("scrip_ne4np4_pentagons.nc", {}, (866,), None, 1),
    ("scrip_cubed_sphere_ne30pg2.nc", {}, (21_600,), None, 1),
    ("scrip_antarctic_stereographic.nc", {}, (51, 61), None, 0.0599),
    ("scrip_mpas_qu240_ocean_radians.nc", {}, (7153,), None, 0.7001),
    ("mpas_qu240_ocean_mesh.nc", {}, (7153,), None, 0.7001),
    ("esmf_mesh_ne4np4.nc", {}, (936,), None, 1),
    ("ugrid_fesom_pi_ocean.nc", {}, (5839,), None, 0.6667),
    ("ugrid_overlap_rll10_csne4.nc", {}, (856,), None, 1),
    ("cf_icon_esm_lr_tas.nc", {}, (20_480,), None, 1),
    ("cf_gaussian_t63_awi_esm_tas.nc", {}, (96, 192), None, 1 - 3.9e-5),
    ("cf_cam_fv_4x5_no_bounds.nc", {}, (46, 72), None, 1),
    ("cf_cam_fv_4x5_no_bounds.nc", {"variable": "US"}, (45, 72), None, 1),
    ("cf_mom6_tripolar_half_degree_areacello.nc", {}, (576, 720), 269_496, 0.7066),
    ("cf_nemo_1deg_tripolar_tos.nc", {}, (330, 360), 65_183, 0.7118),
    ("cf_orca2_tripolar_votemper.nc", {}, (148, 180), 16_431, None),
    ("oasis_torc_lmdz", {"grid": "torc"}, (149, 182), 16_501, 0.7019),
    ("oasis_torc_lmdz/grids.nc", {"grid": "lmdz"}, (72, 96), 4965, 0.7716),
    ("fms_c48_mosaic", {}, (6, 48, 48), None, 1),
    ("fms_c48_mosaic/horizontal_grid.tile3.nc", {}, (48, 48), None, 1 / 6),
    ("cf_rotated_pole_europe_land_fraction.nc", {}, (95, 85), None, None),
    ("landsea_mask_1deg.nc", {}, (180, 360), None, 1),
    ("landsea_mask_1deg.nc", {"mask": "LSMASK", "mask_keep": 0}, (180, 360), 42_388, None),
    (TEMPEST, {"grid": "source"}, (2400,), None, 1),
    (TEMPEST, {"grid": "target"}, (4500,), None, 1),
    (SCRIP_MAP, {"grid": "target"}, (72, 96), 4965, 0.7716),
]


@pytest.mark.parametrize(("name", "options", "shape", "unmasked", "covers"), SETS)
def test_loads_as_described(name, options, shape, unmasked, covers):
    grid = Grid.from_file(REAL_GRIDS / name, **options)
    assert grid.shape == shape
    assert grid.mask.sum() == (unmasked or grid.size)
    if covers is not None:
        share = grid.area[grid.mask].sum() / (4 * np.pi)
        assert share == pytest.approx(covers, abs=1e-9 if covers == 1 else 5.1e-5)


@pytest.mark.parametrize(
    ("name", "options", "tolerance"),
    [
        ("scrip_cubed_sphere_ne30pg2.nc", {}, 1e-9),
        ("mpas_qu240_ocean_mesh.nc", {}, 1e-6),
        ("ugrid_fesom_pi_ocean.nc", {"area": "elem_area"}, 0.05),
        ("cf_mom6_tripolar_half_degree_areacello.nc", {}, 0.01),
        ("oasis_torc_lmdz", {"grid": "lmdz"}, 0.01),
        (TEMPEST, {"grid": "target"}, 1e-9),
    ],
)
def test_model_areas_are_in_steradians(name, options, tolerance):
    grid = Grid.from_file(REAL_GRIDS / name, **options)
    exists = grid.mask.ravel()
    ratio = grid.cells().model_area[exists] / grid.area.ravel()[exists]
    assert abs(np.median(ratio) - 1) < tolerance


def test_mpas_mesh_and_its_scrip_export_are_one_grid():
    native = Grid.from_file(REAL_GRIDS / "mpas_qu240_ocean_mesh.nc")
    exported = Grid.from_file(REAL_GRIDS / "scrip_mpas_qu240_ocean_radians.nc")
    np.testing.assert_allclose(
        vectors(native.lon, native.lat), vectors(exported.lon, exported.lat), atol=1e-12
    )


def test_rotated_pole_cells_have_the_areas_of_their_rotated_rectangles():
    grid = Grid.from_file(REAL_GRIDS / "cf_rotated_pole_europe_land_fraction.nc")
    edges = np.radians(-20.79 + 0.44 * np.arange(96))
    expected = np.diff(np.sin(edges))[:, None] * np.radians(0.44) * np.ones(85)
    np.testing.assert_allclose(grid.area, expected, rtol=2e-5)


def test_corners_inferred_from_centres_are_near_the_models_own():
    name = REAL_GRIDS / "cf_mom6_tripolar_half_degree_areacello.nc"
    given, inferred = Grid.from_file(name), Grid.from_file(name, bounds=False)
    assert inferred.area[given.mask].sum() == pytest.approx(given.area[given.mask].sum(), rel=1e-4)


def test_a_map_with_no_corners_and_moved_centres_is_refused():
    assert "too uneven" in refusal(REAL_GRIDS / SCRIP_MAP, grid="source")
