import os
import shutil
import subprocess
import tracemalloc

import netCDF4
import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.files import hdf5, netcdf
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.mapfile import has_negatives, needed, read_rows
from gridlink.regrid.weights import weights
from tests.harness import cli
from tests.support.grids import gridfiles, shapes
from tests.support.grids.map_files import SCRIP_NAMES

SOURCE, TARGET = shapes.with_land(shapes.rotated(8)), shapes.regular(6)


@pytest.fixture(params=[netcdf.BATCH, 37], ids=["at once", "in batches"])
def path(tmp_path, request, monkeypatch):
    monkeypatch.setattr(netcdf, "BATCH", request.param)
    write_map(tmp_path / "map.nc", "conservative", SOURCE.cells(), TARGET.cells(), 2)
    return tmp_path / "map.nc"


def test_a_part_of_a_map_reads_back_with_the_same_bits(path):
    part = TARGET.cells([3, 40, 41, 70])
    expected = weights("conservative", SOURCE.cells(), part)
    found = read_rows(path, SOURCE.cells(needed(path, part)), part)
    for name in ("starts", "sources", "weights"):
        np.testing.assert_array_equal(getattr(found, name), getattr(expected, name))


def test_a_few_rows_are_read_without_holding_the_whole_map(tmp_path, monkeypatch):
    monkeypatch.setattr(netcdf, "BATCH", 1000)
    monkeypatch.setattr(hdf5, "_SEARCHED", 1000)
    source, target, path = shapes.regular(300), shapes.regular(200), tmp_path / "map.nc"
    write_map(path, "conservative", source.cells(), target.cells(), 2)
    part = target.cells([3, 40_000, 70_000])
    theirs = source.cells(needed(path, part))
    read_rows(path, theirs, part)
    tracemalloc.start()
    try:
        assert read_rows(path, theirs, part).sums() == pytest.approx(1)
        assert not has_negatives(path)
        assert tracemalloc.get_traced_memory()[1] < 4 * source.mask.size
    finally:
        tracemalloc.stop()


def test_cells_that_the_run_masks_are_left_out_of_a_map(path):
    source = shapes.rotated(8, mask=SOURCE.mask & (SOURCE.index % 3 > 0)).cells()
    target = shapes.regular(6, mask=TARGET.index % 2).cells()
    found, expected = read_rows(path, source, target), weights("conservative", source, target)
    np.testing.assert_array_equal(found.starts, expected.starts)
    np.testing.assert_array_equal(found.weights, expected.weights)


@pytest.mark.parametrize(
    "normalization",
    ["destarea", "fracarea", "none", "CDO", "FRACNNEI", "destartr", "fracartr", "nonenone"],
)
def test_a_scrip_map_gives_the_same_weights_under_any_normalization(path, normalization):
    scrip = path.with_name("scrip.nc")
    with netCDF4.Dataset(path) as old, netCDF4.Dataset(scrip, "w") as new:
        new.map_method = "Conservative remapping"
        new.normalization = "fracarea" if normalization.isupper() else normalization
        values = {
            name: old[name][::-1] if name in ("row", "col", "S") else old[name][:]
            for name in SCRIP_NAMES
        }
        row = values["row"] - 1
        scale = {
            "dest": 1,
            "frac": 1 / values["frac_b"][row],
            "none": values["area_b"][row],
        }
        values["S"] = np.outer(values["S"] * scale[new.normalization[:4]], [1, 7, 9])
        if normalization == "CDO":
            new.CDO, values["frac_b"] = "Climate Data Operators", np.sign(values["frac_b"])
        if normalization == "FRACNNEI":
            new.title = "rmp_torc_to_lmdz_CONSERV_FRACNNEI.nc"
            values["frac_b"] = np.resize([-3e5, 0, 0.02, 1], TARGET.size)
        for name, data in values.items():
            axes = [new.createDimension(f"{name}{k}", n).name for k, n in enumerate(data.shape)]
            variable = new.createVariable(SCRIP_NAMES[name], data.dtype, axes)
            variable[:] = np.radians(data) if name[:2] in ("xc", "yc") else data
            variable.units = "radians"
    found, expected = (read_rows(p, SOURCE.cells(), TARGET.cells()) for p in (scrip, path))
    np.testing.assert_array_equal(found.sources, expected.sources)
    np.testing.assert_allclose(found.weights, expected.weights, rtol=1e-14)


@pytest.mark.skipif(not shutil.which("cdo"), reason="CDO is not installed")
@pytest.mark.parametrize("signed", ["0", "1"])
@pytest.mark.parametrize("normalization", ["destarea", "fracarea", "none"])
def test_cdos_map_of_a_region_gives_the_fractions_on_its_rim(tmp_path, normalization, signed):
    lon, lat = map(gridfiles.quads, gridfiles.sheared(9, 9))
    region, world = Grid.polygons(lon, lat), shapes.rotated(30)
    source, target = shapes.save(region, tmp_path / "a.nc"), shapes.save(world, tmp_path / "b.nc")
    subprocess.run(
        ["cdo", "-s", "-f", "nc", f"gencon,{target}", f"-const,1,{source}", tmp_path / "map.nc"],
        env=os.environ | {"CDO_REMAP_NORM": normalization, "CDO_VERSION_INFO": signed},
        check=True,
    )
    expected = weights("conservative", region.cells(), world.cells())
    assert ((expected.sums() > 0.1) & (expected.sums() < 0.9)).any()
    found = read_rows(tmp_path / "map.nc", region.cells(), world.cells())
    assert shapes.greatest_difference(found, expected) < 1e-10


def bare_map(path, others=(), **attributes):
    """The least that OASIS asks of a map: some links, and the sizes of the grids."""
    links = {
        "src_address": ("num_links", np.flatnonzero(SOURCE.mask)[:2] + 1),
        "dst_address": ("num_links", [1, 1]),
        "remap_matrix": ("num_links num_wgts", [[0.25], [1.5]]),
    }
    gridfiles.write(path, links | dict(others), **attributes)
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("src_grid_size", SOURCE.size)
        file.createDimension("dst_grid_size", TARGET.size)
    return path


def test_a_map_may_state_only_the_sizes_of_its_grids(tmp_path):
    path = bare_map(tmp_path / "map.nc")
    assert read_rows(path, SOURCE.cells(), TARGET.cells()).weights.tolist() == [0.25, 1.5]
    with pytest.raises(ConfigError, match="other direction"):
        read_rows(path, TARGET.cells(), SOURCE.cells())


def test_a_locally_conservative_map_of_oasis_is_not_divided_by_areas_again(tmp_path):
    path = bare_map(
        tmp_path / "map.nc",
        {"dst_grid_area": ("cell", TARGET.area.ravel())},
        map_method="Locally conservative of target nearest neighbors",
        normalization="no norm",
    )
    assert read_rows(path, SOURCE.cells(), TARGET.cells()).weights.tolist() == [0.25, 1.5]


@pytest.mark.parametrize(
    ("source", "target", "cause"),
    [
        (TARGET, SOURCE, "other direction"),
        (SOURCE, shapes.regular(6, 15), "target grid is near .* another grid"),
        (SOURCE, Grid.rectilinear(TARGET.lon, TARGET.lat[::-1]), "another order of cells"),
        (SOURCE, Grid.rectilinear(TARGET.lon[::2], np.linspace(-90, 90, 13)), r"shaped \(12, 6\)"),
        (shapes.rotated(8, (30, 80)), TARGET, "source grid is near"),
    ],
)
def test_a_map_for_other_grids_is_refused(path, source, target, cause):
    with pytest.raises(ConfigError, match=cause):
        read_rows(path, source.cells(), target.cells())


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [("col", 0, "from 1"), ("col", 129, "from 1"), ("row", 73, "from 1"), ("S", np.nan, "finite")],
)
def test_a_damaged_map_is_refused(path, name, value, cause):
    with netCDF4.Dataset(path, "a") as file:
        file[name][5] = value
    with pytest.raises(ConfigError, match=cause):
        read_rows(path, SOURCE.cells(), TARGET.cells())


def test_a_negative_weight_is_kept_unless_it_is_rounding(path):
    whole = read_rows(path, SOURCE.cells(), TARGET.cells())
    with netCDF4.Dataset(path, "a") as file:
        file["S"][0] = -1e-16
    found = read_rows(path, SOURCE.cells(), TARGET.cells())
    np.testing.assert_array_equal(found.weights, whole.weights[1:])
    with netCDF4.Dataset(path, "a") as file:
        file["S"][0] = -0.01
    assert read_rows(path, SOURCE.cells(), TARGET.cells()).weights.min() < 0
    with netCDF4.Dataset(path, "a") as file:
        file["S"][0] = -2
    with pytest.raises(ConfigError, match="no share of a cell"):
        read_rows(path, SOURCE.cells(), TARGET.cells())


def test_links_with_no_weight_may_have_any_address(path):
    links = len(read_rows(path, SOURCE.cells(), TARGET.cells()).weights)
    with netCDF4.Dataset(path, "a") as file:
        file["S"][5] = file["col"][5] = 0
    assert len(read_rows(path, SOURCE.cells(), TARGET.cells()).weights) == links - 1


def test_a_grid_file_is_not_taken_for_a_map(tmp_path):
    with pytest.raises(ConfigError, match="not a map file"):
        needed(shapes.save(SOURCE, tmp_path / "grid.nc"), TARGET.cells())


def test_grids_that_do_not_meet_give_an_empty_map(tmp_path):
    here, there = (Grid.rectilinear([x, x + 1], [0, 1]).cells() for x in (0, 90))
    summary = write_map(tmp_path / "map.nc", "conservative", here, there, 1)
    assert (summary.uncovered_sources, summary.uncovered_targets, summary.conservation_error) == (
        1,
        1,
        1,
    )
    assert read_rows(tmp_path / "map.nc", here, there).starts.tolist() == [0, 0]


def test_the_command_writes_an_esmf_map_and_reports_uncovered_cells(tmp_path):
    files = shapes.save(SOURCE, tmp_path / "a.nc"), shapes.save(TARGET, tmp_path / "b.nc")
    done = cli("weights", *files, "-o", tmp_path / "map.nc")
    assert done.returncode == 0, done.stderr
    with netCDF4.Dataset(tmp_path / "map.nc") as file:
        row, col, weight = file["row"][:] - 1, file["col"][:] - 1, file["S"][:]
        np.testing.assert_allclose(np.bincount(row, weight, TARGET.size), file["frac_b"][:])
        received = np.bincount(col, weight * file["area_b"][:][row], SOURCE.size)
        np.testing.assert_allclose(received, file["area_a"][:] * SOURCE.mask.ravel(), rtol=1e-13)
        np.testing.assert_allclose(file["frac_a"][:], SOURCE.mask.ravel(), rtol=1e-13)
        uncovered = TARGET.size - len(set(row))
    assert uncovered and f"target cells: {uncovered} uncovered" in done.stdout
    assert "conservation error" in done.stdout

    done = cli("weights", *files, "-o", tmp_path / "map.nc", "--src", "mask=false")
    assert "target cells: 0 uncovered" in done.stdout
    assert sorted(p.name for p in tmp_path.iterdir()) == ["a.nc", "b.nc", "map.nc"]


@pytest.mark.parametrize(("output", "cause"), [("a.nc", "grid files"), ("no/map.nc", "folder")])
def test_the_command_refuses_a_bad_output(tmp_path, output, cause):
    grid = shapes.save(TARGET, tmp_path / "a.nc")
    before = grid.read_bytes()
    done = cli("weights", grid, grid, "-o", tmp_path / output)
    assert done.returncode and cause in done.stderr and grid.read_bytes() == before
