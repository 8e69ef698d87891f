"""One small grid in each format, with that format's own conventions."""

import numpy as np
import pytest

from gridlink.grids.grid import Grid
from tests.support.grids.encodings import characters
from tests.support.grids.gridfiles import EAST, NORTH, quads, refusal, sheared, write

NODES, CENTRES = sheared(), sheared(3, 4, offset=0.5)
CORNERS = [quads(values).reshape(12, 4) for values in NODES]
TABLE = quads(np.arange(20).reshape(4, 5)).reshape(12, 4)
SEA = np.arange(12) % 3 > 0
DEGREES = {"units": "degrees"}


def assert_is_the_grid(grid, shape, mask=True, triangle=False):
    """With `triangle`, cell 0 has lost its last corner."""
    assert grid.shape == shape
    assert (grid.mask.ravel() == mask).all()
    expected = np.array(CORNERS)
    if triangle:
        expected[:, 0, 3] = expected[:, 0, 2]
    np.testing.assert_allclose(grid.area.ravel(), Grid.polygons(*expected).area, rtol=1e-12)
    np.testing.assert_allclose(grid.lat.mean(axis=1), expected[1].mean(axis=1))


def scrip(prefix="", convert=np.array, units=DEGREES):
    variables = {"dims": ("rank", [4, 3]), "imask": ("size", SEA * 1)}
    for name, centres, corners in zip(("lon", "lat"), CENTRES, CORNERS, strict=True):
        variables[f"center_{name}"] = ("size", convert(centres.ravel()), units)
        variables[f"corner_{name}"] = ("size corners", convert(corners), units)
    return {f"{prefix}grid_{name}": variable for name, variable in variables.items()}


@pytest.mark.parametrize(
    "variables", [scrip(), scrip(units={}), scrip(convert=np.radians, units={"units": "radians"})]
)
def test_scrip_mask_1_exists(tmp_path, variables):
    assert_is_the_grid(Grid.from_file(write(tmp_path / "g.nc", variables)), (3, 4), SEA)


def test_scrip_radians_must_be_declared(tmp_path):
    path = write(tmp_path / "g.nc", scrip(convert=np.radians, units={}))
    assert 'units = "degrees" or "radians"' in refusal(path)
    assert_is_the_grid(Grid.from_file(path, units="radians"), (3, 4), SEA)


def test_degrees_labelled_as_radians_are_refused(tmp_path):
    path = write(tmp_path / "g.nc", scrip(units={"units": "radians"}))
    assert "option units" in refusal(path)


def test_scrip_dims_must_match(tmp_path):
    path = write(tmp_path / "g.nc", scrip() | {"grid_dims": ("rank", [4, 4])})
    assert "there are 12 cells" in refusal(path)


def test_an_option_of_another_format_is_not_ignored(tmp_path):
    assert "does not apply" in refusal(write(tmp_path / "g.nc", scrip()), grid="torc")


def test_map_files_hold_two_grids(tmp_path):
    links = {name: ("n_s", [1]) for name in ("row", "col", "S")}
    names = ("dst_grid_dims", "mask_b", "xc_b", "xv_b", "yc_b", "yv_b")
    esmf = write(tmp_path / "esmf.nc", links | dict(zip(names, scrip().values(), strict=True)))
    old = write(tmp_path / "scrip.nc", scrip("src_") | {"remap_matrix": ("links w", [[1.0]])})
    assert 'grid = "source"' in refusal(esmf)
    assert "no grids" in refusal(esmf, grid="source")
    assert_is_the_grid(Grid.from_file(esmf, grid="target"), (3, 4), SEA)
    assert_is_the_grid(Grid.from_file(old, grid="source"), (3, 4), SEA)


def ragged(first, pad):
    table = TABLE + first
    table[0, 3] = pad
    return table


COUNTS = np.array([3] + [4] * 11, "i1")


@pytest.mark.parametrize(
    "table",
    [
        ("cells slots", ragged(1, -1), {"_FillValue": -1}),
        ("cells slots", ragged(0, 0), {"start_index": 0}),
        ("connections", np.delete(TABLE + 1, 3)),
    ],
)
def test_esmf_mesh_padded_or_end_to_end(tmp_path, table):
    variables = {
        "nodeCoords": ("nodes two", np.reshape(NODES, (2, 20)).T, DEGREES),
        "elementConn": table,
        "numElementConn": ("cells", COUNTS),
        "elementMask": ("cells", SEA * 1),
    }
    assert_is_the_grid(Grid.from_file(write(tmp_path / "g.nc", variables)), (12,), SEA, True)


def ugrid(table, mesh="mesh", **topology):
    topology |= {
        "cf_role": "mesh_topology",
        "node_coordinates": "node_y node_x",
        "face_node_connectivity": f"{mesh}_faces",
    }
    return {
        mesh: ("", 0, topology),
        f"{mesh}_faces": table,
        "node_x": ("nodes", NODES[0].ravel(), EAST),
        "node_y": ("nodes", NODES[1].ravel(), NORTH),
    }


@pytest.mark.parametrize(
    "variables",
    [
        ugrid(("faces slots", ragged(0, -1), {"_FillValue": -1})),
        ugrid(("faces slots", ragged(1, 999999), {"_FillValue": 999999, "start_index": "1"})),
        ugrid(("faces slots", ragged(1, 0), {"_FillValue": 0, "start_index": 1})),
        ugrid(("faces slots", np.where(ragged(0, -1) < 0, np.nan, TABLE))),
        ugrid(("slots faces", ragged(0, -1).T), face_dimension="faces"),
    ],
)
def test_ugrid_faces_and_their_missing_data(tmp_path, variables):
    depth = ("faces", np.where(SEA, 9, np.nan), {"mesh": "mesh", "location": "face"})
    path = write(tmp_path / "g.nc", variables | {"depth": depth})
    assert_is_the_grid(Grid.from_file(path), (12,), SEA, True)


def test_ugrid_counting_from_1_without_saying_so_is_refused(tmp_path):
    path = write(tmp_path / "g.nc", ugrid(("faces slots", TABLE + 1)))
    assert "start_index" in refusal(path)


def test_ugrid_with_two_meshes_needs_an_option(tmp_path):
    variables = ugrid(("faces slots", TABLE)) | ugrid(("few slots", TABLE[:5]), "small")
    variables["h"] = ("few", np.ones(5), {"mesh": "small", "location": "face"})
    variables["z"] = ("nodes", np.ones(20), {"mesh": "small", "location": "node"})
    path = write(tmp_path / "g.nc", variables)
    assert 'grid = "NAME"' in refusal(path)
    assert "cells are faces" in refusal(path, variable="z", location="face")
    assert Grid.from_file(path, grid="mesh").size == 12
    assert Grid.from_file(path, variable="h").size == 5


@pytest.mark.parametrize("pad", [0, 21])
def test_mpas_is_in_radians_and_counts_its_corners(tmp_path, pad):
    variables = {
        "lonVertex": ("nVertices", np.radians(NODES[0].ravel())),
        "latVertex": ("nVertices", np.radians(NODES[1].ravel())),
        "verticesOnCell": ("nCells maxEdges", ragged(1, pad)),
        "nEdgesOnCell": ("nCells", COUNTS),
        "areaCell": ("nCells", np.full(12, 0.4), {"units": "m^2"}),
        "maxLevelCell": ("nCells", SEA * 40),
    }
    path = write(tmp_path / "g.nc", variables, sphere_radius=2.0)
    grid = Grid.from_file(path, mask="maxLevelCell", mask_above=0)
    assert_is_the_grid(grid, (12,), SEA, True)
    np.testing.assert_allclose(grid.cells().model_area, 0.1)


def supergrid(path, rows=7):
    lon, lat = sheared(rows, 9, step=1.0)
    area = ("ny nx", np.full((rows - 1, 8), 6371e3**2 / 4000), {"units": "m2"})
    return write(path, {"x": ("nyp nxp", lon), "y": ("nyp nxp", lat), "area": area})


def test_fms_supergrid_has_four_cells_to_the_models_one(tmp_path):
    mask = write(tmp_path / "ocean_mask.nc", {"mask": ("ny nx", SEA.reshape(3, 4) * 1.0)})
    grid = Grid.from_file(supergrid(tmp_path / "ocean_hgrid.nc"), mask_file=mask)
    assert_is_the_grid(grid, (3, 4), SEA)
    np.testing.assert_allclose(grid.cells().model_area, 1e-3)


def test_fms_mosaic_finds_its_tiles(tmp_path):
    mosaic = {
        "gridfiles": ("ntiles string", characters("a.nc", "b.nc")),
        "gridtiles": ("ntiles string", characters("tile1", "tile2")),
        "gridlocation": ("string", characters("tiles/")[0]),
    }
    path = write(tmp_path / "C3_mosaic.nc", mosaic)
    spec = {"atm_mosaic_file": ("string", characters("C3_mosaic.nc")[0])}
    supergrid(tmp_path / "a.nc")
    assert '"b.nc", which is missing' in refusal(path)
    (tmp_path / "tiles").mkdir()
    supergrid(tmp_path / "tiles" / "b.nc")
    assert Grid.from_file(tmp_path).shape == (2, 3, 4)
    assert Grid.from_file(write(tmp_path / "grid_spec.nc", spec), grid="atm").shape == (2, 3, 4)
    supergrid(tmp_path / "b.nc", rows=5)
    assert "differ in shape" in refusal(path)
    assert Grid.from_file(path, grid="tile2").shape == (2, 4)


def test_oasis_mask_1_is_masked(tmp_path):
    grids = {
        "sea.lon": ("y x", CENTRES[0]),
        "sea.lat": ("y x", CENTRES[1]),
        "sea.clo": ("c y x", CORNERS[0].T.reshape(4, 3, 4)),
        "sea.cla": ("c y x", CORNERS[1].T.reshape(4, 3, 4)),
    }
    write(tmp_path / "grids.nc", grids)
    assert "no masks.nc" in refusal(tmp_path)
    assert_is_the_grid(Grid.from_file(tmp_path, mask=False), (3, 4))
    write(tmp_path / "masks.nc", {"sea.msk": ("y x", ~SEA.reshape(3, 4) * 1)})
    assert_is_the_grid(Grid.from_file(tmp_path), (3, 4), SEA)
    write(tmp_path / "grids.nc", grids | {"air.lon": grids["sea.lon"]})
    assert '"sea", "air". Choose with grid' in refusal(tmp_path)
    assert_is_the_grid(Grid.from_file(tmp_path / "grids.nc", grid="sea"), (3, 4), SEA)


@pytest.mark.parametrize("radius", [1, 6371.0, 6371e3, 6371e5, 180 / np.pi])
def test_oasis_areas_may_be_in_any_usual_unit(tmp_path, radius):
    lon, lat = np.meshgrid(np.arange(2.0, 360, 4), np.arange(-88.0, 90, 4))
    write(tmp_path / "grids.nc", {"air.lon": ("y x", lon), "air.lat": ("y x", lat)})
    own = 1.01 * Grid.from_file(tmp_path, mask=False).area
    write(tmp_path / "areas.nc", {"air.srf": ("y x", own * radius**2)})
    np.testing.assert_allclose(Grid.from_file(tmp_path, mask=False).cells().model_area, own.ravel())
