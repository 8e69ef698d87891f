"""A read from an `initial` file is filled as a later read of the same values is."""

import numpy as np
import pytest
import xarray as xr

from gridlink import Grid, Timeout

LON, LAT = np.arange(0.0, 70, 10), np.array([30.0, 45, 60])
INDEX = np.arange(12).reshape(2, 6)
IS_SEA = INDEX % 6 < 2
U = np.where(IS_SEA & (INDEX != 0), INDEX + np.array([1.0, 20])[:, None, None], np.nan)
U[1, 1, 1] = np.nan
FIELDS = {"u": U, "v": 3 - U}
"""One sea cell is invalid, and one on the coast is at its lower level."""


def started(start_run, folder, read):
    data = xr.Dataset({name: (("z", "y", "x"), values) for name, values in FIELDS.items()})
    data.to_netcdf(folder / "first.nc")
    return start_run(f"""
        [components]
        a = {{ ranks = 1, outputs.out = {{ every = 1, fields.u.levels = 2, fields.v.levels = 2 }} }}
        b = {{ ranks = 2, inputs.in = {{ initial = "{folder}/first.nc", {read} }} }}
    """)


def consumer(run, rank, own_corners=False):
    cells = INDEX[:, 3 * rank : 3 * rank + 3]
    grid = Grid.rectilinear(LON, LAT, angle=7.0 * INDEX)
    if own_corners:
        own = grid.cells(cells := cells.ravel())
        more = {"centres": own.centres(), "angle": own.angle, "parallels": True}
        grid = Grid.polygons(*own.corner_degrees(), cells=cells, shape=own.shape, **more)
    return run.join("b", rank, grid=grid, cells=cells)


@pytest.mark.parametrize("own_corners", [False, True])
@pytest.mark.parametrize("fill", ["7", '"nearest"'])
@pytest.mark.parametrize(
    "read",
    [
        'from = "a.out", lag = 1, budget = true',
        'from = "a.out", lag = 1, vectors = [["u", "v"]]',
        'from = "a.out", lag = 1, fields = { u.fill = "none", v.method = "nearest" }',
        'merge.sea = { from = "a.out", lag = 1 }',
    ],
    ids=["budget", "vector", "by field", "merge"],
)
def test_both_reads_are_alike_on_every_rank(start_run, tmp_path, read, fill, own_corners):
    run = started(start_run, tmp_path, f"{read}, fill = {fill}")
    with (
        run.join("a", grid=Grid.rectilinear(LON, LAT, IS_SEA, angle=7.0 * INDEX)) as producer,
        consumer(run, 0, own_corners) as coast,
        consumer(run, 1, own_corners) as inland,
    ):
        producer.put("out", 0, {name: np.ma.masked_invalid(each) for name, each in FIELDS.items()})
        for link in coast, inland:
            first, later = link.get("in", 0), link.get("in", 1)
            assert first["v"].count()
            for name in FIELDS:
                assert first[name].filled(-99) == pytest.approx(later[name].filled(-99))
                assert first.fraction(name) == pytest.approx(later.fraction(name))
                if "budget" in read:
                    assert first.budget(name).received == pytest.approx(later.budget(name).received)


def test_it_waits_for_the_producer_to_join_but_not_past_its_timeout(start_run, tmp_path):
    run = started(start_run, tmp_path, 'from = "a.out", lag = 1, fill = 7')
    with consumer(run, 0), consumer(run, 1) as inland:
        with pytest.raises(Timeout):
            inland.get("in", 0, timeout=0.2)
        assert inland.next_time("in") == 0
        with run.join("a", grid=Grid.rectilinear(LON, LAT, IS_SEA)):
            assert (inland.get("in", 0)["u"].filled(0) == 7).all()
