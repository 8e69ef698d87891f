"""Each rank writes its own part of a large grid, and the file is what one rank would write."""

import netCDF4
import numpy as np

from gridlink.apps.archive.series import Series
from tests.harness import results
from tests.support.archive.archiver import start_archiver
from tests.support.grids import shapes

RUN = """
run.start = 2030-01-01
components.ocean.ranks = 1
components.ocean.outputs.surface = { every = "1d", fields = ["v"] }
components.archiver.ranks = 3
components.archiver.inputs.sea = "ocean.surface"
"""


def test_its_coordinates_areas_and_values_are_whole(start_run):
    grid, run = shapes.with_land(shapes.folded(364)), start_run(RUN)
    ranks = [start_archiver(run, rank=rank) for rank in range(3)]
    with run.join("ocean", grid=grid) as ocean:
        ocean.put("surface", 0, {"v": np.asarray(grid.index, float)})
    results(ranks)
    cells = grid.cells()
    counts = cells.mask & ~cells.repeats()
    assert cells.repeats().any() and any((run.dir / "grids").glob("*.repeats"))
    with netCDF4.Dataset(run.dir / "archive/sea_2030-01-01.nc") as file:
        assert file["v"].chunking()[1] < grid.shape[0]
        assert (np.flatnonzero(~file["v"][:].mask) == cells.index[counts]).all()
        np.testing.assert_allclose(file["v"][:].compressed(), cells.index[counts], 1e-9)
        assert (file["lat"][:].ravel() == cells.centres()[1]).all()
        assert (np.sort(file["lat_bnds"][:].reshape(-1, 4)) == np.sort(cells.lat)).all()
        area = cells.area() * ~cells.repeats() * 6_371_000.0**2
        np.testing.assert_allclose(file["cell_area"][:].ravel(), area, 1e-3)


def test_a_file_that_an_earlier_release_cut_otherwise_is_not_contradicted(tmp_path):
    def write(name, chunk, last=1.0, units="K"):
        with netCDF4.Dataset(tmp_path / name, "w", format="NETCDF4_CLASSIC") as file:
            file.createDimension("cell", 300_000)
            variable = file.createVariable("x", "f8", ("cell",), zlib=True, chunksizes=[chunk])
            variable.units, variable[:] = units, np.append(np.zeros(299_999), last)
        return tmp_path / name

    series = Series("sea", tmp_path, tmp_path / "rewound")
    write("old.nc", 300_000)
    assert not series.contradicts(write("same", 1 << 18), "old.nc")
    assert series.contradicts(write("other value", 1 << 18, last=2.0), "old.nc")
    assert series.contradicts(write("other units", 1 << 18, units="m"), "old.nc")
