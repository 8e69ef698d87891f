"""What an edit does not concern stays as it was: a last read, a rank's place, an archive's grid."""

import numpy as np
import pytest
import xarray as xr

from gridlink import Grid, GridlinkError
from gridlink.apps.archive.region import within
from tests.harness import cli
from tests.support.edits.after_a_rewind import readers_after_a_rewind
from tests.support.edits.kept_reads import stop_when
from tests.support.edits.remask import remask
from tests.support.stories import INDEX, NORTH, SOUTH, check, globe, model, put, values


@pytest.mark.parametrize("gains", [False, True])
@pytest.mark.parametrize("by", ["cells", "mask"])
def test_a_regional_consumer_gets_its_last_read_again_unless_it_gains_cells(story, by, gains):
    def put_all(*times):
        for rank, cells in enumerate((SOUTH, NORTH)):
            put(oceans[rank], *times, cells=cells)

    def join():
        return [run.link("ocean", rank, cells=own) for rank, own in enumerate((SOUTH, NORTH))]

    region = {"cells": SOUTH} if by == "cells" else {"grid": globe(6, 4, SOUTH.size > INDEX)}
    run = story(model("ocean", 2, puts=True) + model("air", reads={"ocean": {}}))
    oceans = join()
    with run.link("air", **region) as air:
        for t in range(0, 40, 10):
            put_all(t)
            air.get("ocean", t)
    stop_when(run, "ocean", lambda south, north: north.floor > 30)
    remask(run)
    oceans, air = join(), run.link("air", **{} if gains else region)
    if gains:
        with pytest.raises(GridlinkError, match="t=40"):
            air.get("ocean", 30)
        put_all(40)
        check(air.get("ocean", 40), 40)
    else:
        np.testing.assert_allclose(
            air.get("ocean", 30)["x"].compressed(), values(30, SOUTH).ravel()
        )


def test_a_rewind_to_an_edit_leaves_each_rank_of_a_reader_where_it_is(story):
    readers = readers_after_a_rewind(story, delivery="bundled")
    for air, cells, t in zip(readers, (SOUTH, NORTH), (20, 50), strict=True):
        assert air.next_time("ocean") == t
        check(frame := air.get("ocean", t), t, cells)
        assert not frame.repeated


@pytest.mark.parametrize("grid", ["", "--grid a.nc"])
def test_an_archivers_region_is_known_by_its_cells(story, tmp_path, grid):
    def archived(options):
        command = f"gridlink archive {options}".replace("--grid ", f"--grid {tmp_path}/")
        return model("ocean", puts=True) + model("air", reads={"ocean": {}}, command=command)

    def checked(options):
        run.file.write_text(archived(options))
        return cli("check", run.file, "--dir", run.dir)

    axes = {
        "lon": ("lon", np.arange(30.0, 360, 60), {"units": "degrees_east"}),
        "lat": ("lat", np.arange(-67.5, 90, 45), {"units": "degrees_north"}),
    }
    for name in "a.nc", "b.nc":
        xr.Dataset(coords=axes).to_netcdf(tmp_path / name)
    whole, run = Grid.from_file(tmp_path / "a.nc"), story(archived(f"{grid} --region 0,180,-40,40"))
    run.link("ocean", grid=whole).close()
    run.link("air", grid=within(whole, (0, 180, -40, 40))).close()
    run.down()
    assert checked(f"{grid.replace('a.nc', 'b.nc')} --region 1,179,-40,40").returncode == 0
    for other in "--region 60,240,-40,40", "":
        assert "has another grid" in checked(f"{grid} {other}").stderr
