"""Cells that are invalid or unowned, or that a rounded edge cuts."""

import numpy as np
import xarray

from gridlink import ConfigError, Grid
from tests.support.archive import moving_coast as coast
from tests.support.arrays.tiles import curvilinear, run_of
from tests.support.netcdf_files import dataset, grid_of
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import KINDS, read
from tests.support.values.grids import GRIDS
from tests.support.values.halos import RUN, edited, exchange
from tests.support.values.negative_weights import read_across_the_edit
from tests.support.verdict import outcome


def test_a_read_that_a_second_order_map_refused_has_one_order_at_all_ranks(story, tmp_path):
    halves = read_across_the_edit(story, tmp_path)
    assert len({np.ma.allclose(half[::2], half[1::2]) for half in halves}) == 1, halves


def test_a_cell_of_own_corners_that_is_only_in_halos_is_refused(start_run):
    run, whole = run_of(start_run, '["t"]', 2), curvilinear()

    def join(rank, cells):
        own = Grid.polygons(whole.lon[cells], whole.lat[cells], cells=cells, shape=whole.shape)
        return run.join("a", rank, grid=own, cells=cells, halo=cells % 10 == 4)

    west, east = join(0, whole.index[:, :5]), join(1, whole.index[:, 4:])
    with west, east, run.join("b", grid=whole) as b:
        for a, columns in (west, 5), (east, 6):
            outcome(a.put, "out", 0, {"t": np.ones((4, columns))})
        assert isinstance(outcome(b.get, "in", 0), ConfigError), "its column is read as missing"


def test_halos_that_differ_from_their_owners_cells_can_be_redecomposed(story):
    run = story(RUN)
    before = exchange(run, ("oooH......", "..HooooH..", "......Hooo"))
    got = outcome(exchange, edited(run), ("ooH.......", ".HooooH...", ".....Hoooo"), t=1)
    assert got == before, got


def test_a_read_from_an_initial_file_is_filled_where_later_reads_are(start_run, tmp_path):
    is_sea = np.arange(8).reshape(2, 4) < 4
    dataset(np.where(is_sea, 280.0, np.nan)).to_netcdf(tmp_path / "first.nc")
    run = start_run(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, fields = ["x"] }} }}
        [components.b]
        ranks = 1
        inputs.in = {{ from = "a.out", lag = 1, fill = 7, initial = "{tmp_path}/first.nc" }}
    """)
    with run.join("a", grid=grid_of(4, mask=is_sea)), run.join("b", grid=grid_of(4)) as b:
        assert b.get("in", 0)["x"].count() == 8, "cells with no source are missing"


def test_an_invalid_cell_is_missing_on_a_copy_of_its_grid_in_single_precision(start_run):
    run, edges = run_of(start_run, '["t"]'), np.array([0, 0.8, 2])
    double, single = (Grid.rectilinear(edges.astype(kind), [0, 1]) for kind in ("f8", "f4"))
    with run.join("a", grid=double) as a, run.join("b", grid=single) as b:
        a.put("out", 0, {"t": np.ma.masked_equal([[0.0, 1]], 0)})
        assert b.get("in", 0)["t"].count() == 1, "it has its neighbour's value"


def test_a_total_is_kept_across_a_seam_that_overlaps_by_rounding(start_run):
    run, grid = run_of(start_run, "{ t.extensive = true }"), GRIDS["ring"]
    with run.join("a", grid=grid) as a, run.join("b", grid=grid) as b:
        a.put("out", 0, {"t": 1.0 * (grid.index == 0)})
        total = b.get("in", 0)["t"].sum()
    assert abs(total - 1) < 1e-12, total


def test_a_polygon_with_other_corners_takes_just_its_overlap_beyond_a_rounded_edge(start_run):
    run, lon = run_of(start_run, '["t"]'), np.array([0, 0.8, 2])
    source = KINDS["polygons"](lon, [0, 3], mask=None)
    target = KINDS["polygons"](lon.astype("f4"), [1, 2], mask=None)
    with run.join("a", grid=source) as a, run.join("b", grid=target) as b:
        a.put("out", 0, {"t": np.ma.masked_equal([[0.0, 1]], 0)})
        found, edge = b.get("in", 0).fraction("t").ravel(), float(np.float32(0.8))
    assert np.allclose(found, [1 - 0.8 / edge, 1], 0, 1e-11), found


def test_a_fine_polygon_does_not_bear_its_sources_rounding_alone(east=280.11):
    source = Grid.rectilinear(np.array([279.1, 280.1, 281.1], "f4"), [0, 1])
    target = KINDS["polygons"]([280.09, 280.1, east], [0.5, 0.51], mask=None)
    found, _ = read(couple(normalize="cell"), source, target, np.ones(2))
    assert abs(found - 1).max() < np.spacing(np.float32(280)), found


def test_a_fine_polygon_among_coarse_ones_does_not_bear_that_rounding_alone():
    test_a_fine_polygon_does_not_bear_its_sources_rounding_alone(east=281)


def test_an_archived_mean_has_the_cells_that_dried_during_it(start_run):
    run = start_run(coast.DAILY.replace('"1d", reduce', '"2d", reduce'), up=False)
    coast.one_day(run, coast.LAT >= 10), coast.one_day(run, coast.LAT >= 20)
    wet = xarray.load_dataset(run.dir / "archive/sea_2030-02-01.nc").v_fraction[0, :, 0].fillna(0)
    assert np.allclose(wet, [0, 0.5, 1, 1]), wet.values
