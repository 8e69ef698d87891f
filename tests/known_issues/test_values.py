"""Open bugs of arrays, grids and forcing."""

import numpy as np
import xarray

from gridlink import Grid, GridlinkError, UsageError
from gridlink.config.spec import FieldSpec
from tests.support.arrays.tiles import run_of
from tests.support.netcdf_files import dataset, grid_of
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import KINDS, read
from tests.support.stand_in.forced import DAY, run_file
from tests.support.values.grids import reduced_corners
from tests.support.verdict import open_bug, outcome, promised

GRID = grid_of(4)


@open_bug("values5/06")
def test_a_record_whose_date_never_moves_is_refused(start_run):
    with start_run(run_file(read="max_behind = 9")).join("files", grid=GRID) as link:
        for n in range(4):
            date = np.datetime64("2030-01-01", "ns")
            record = dataset(np.ones((2, 4))).assign_coords(time=date)
            found = outcome(link.put, "out", n * DAY, record)
    promised(isinstance(found, UsageError), found)


@open_bug("clients9/03")
def test_longitudes_with_no_units_that_look_like_a_count_are_held_to_the_cells(start_run):
    grid = Grid.rectilinear(np.arange(9.5, 20), [0, 1, 2])
    shifted = xarray.DataArray(np.ones(grid.shape), {"x": np.arange(10)}, ("y", "x"))
    with run_of(start_run, '["t"]').join("a", grid=grid) as link:
        found = outcome(link.put, "out", 0, {"t": shifted})
    promised(isinstance(found, UsageError), found)


@open_bug("single-precision-edges")
def test_a_fine_grid_covers_just_all_of_its_copy_in_single_precision():
    lon, lat = 280 + np.arange(11) / 1000, 40 + np.arange(3) / 1000
    grids = (KINDS["polygons"](lon.astype(t), lat.astype(t), mask=None) for t in ("f8", "f4"))
    _, fraction = read(couple(), *grids, np.ones(20))
    promised(abs(fraction - 1).max() < 1e-6, fraction)


@open_bug("single-precision-edges")
def test_a_total_is_kept_at_a_rounded_rim():
    source = KINDS["polygons"]([280, 280.1, 280.3], [0, 1], mask=None)
    target = KINDS["boxes"](np.array([280, 280.3], "f4"), [-1, 2], mask=None)
    found, _ = read(couple({"f": FieldSpec(extensive=True)}), source, target, np.ones(2))
    promised(abs(found.sum() - 2) < 1e-12, found.sum())


@open_bug("values15/08")
def test_a_polygon_takes_nothing_from_beyond_a_rounded_edge_with_other_corners():
    lon = np.array([0, 0.8, 2])
    source = KINDS["polygons"](lon, [0, 3], mask=None)
    target = KINDS["polygons"](lon.astype("f4"), [1, 2], mask=None)
    found, _ = read(couple(), source, target, np.ma.masked_equal([0.0, 1], 0))
    promised(found.count() == 1, "it has its neighbour's value")


@open_bug("methods/03")
def test_a_reduced_grid_may_have_a_rank_whose_rows_line_up(start_run):
    run, (lon, lat) = run_of(start_run, '["t"]', 2), reduced_corners([8, 12, 20, 20, 20, 20])

    def exchange():
        for rank, cells in enumerate(np.split(np.arange(100), [40])):
            own = Grid.polygons(lon[cells], lat[cells], cells=cells, shape=100)
            with run.join("a", rank, grid=own, cells=cells) as a:
                a.put("out", 0, {"t": np.ones(len(cells))})
        with run.join("b", grid=GRID) as b:
            return b.get("in", 0)

    found = outcome(exchange)
    assert not isinstance(found, GridlinkError) or "parallels=True" in str(found)
    promised(not isinstance(found, GridlinkError), found)
