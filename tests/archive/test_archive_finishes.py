"""Archivers whose inputs or ranks are unequal still come to their end."""

import numpy as np
import pytest
import xarray

import gridlink
from gridlink import Grid
from tests.harness import results
from tests.support.archive import ocean
from tests.support.archive.archiver import dataset, start_archiver, with_archiver
from tests.support.archive.ocean import OCEAN

LAKE = OCEAN[OCEAN.index("[components.ocean]") :].replace("ocean", "lake")
TWO_INPUTS = f"""{with_archiver(2, component_keys='checkpoint_every = "1d"')}
[components.archiver.inputs.pond]
from = "lake.surface"
every = "1d"
reduce = "mean"
grid = "pond"
{LAKE}"""
NORTH = ocean.SEA & (np.arange(6) >= 3)[:, None]


def model(name, mask, first, last):
    with gridlink.join(name, rank=0, grid=Grid.rectilinear(ocean.LON, ocean.LAT, mask)) as link:
        ocean.put_days(link, first, last)


@pytest.mark.parametrize("lake", [ocean.SEA, NORTH], ids=["for both ranks", "for one rank"])
def test_checkpoints_go_on_when_one_input_has_ended_and_its_days_come_later(start_run, lake):
    run = start_run(TWO_INPUTS)
    out = run.dir / "archive"
    for sea_days, lake_days in (((0, 9), (0, 2)), ((9, 11), (2, 11))):
        run.up()
        ranks = [start_archiver(run, rank=rank) for rank in range(2)]
        ranks += [run.spawn(model, "ocean", ocean.SEA, *sea_days)]
        ranks += [run.spawn(model, "lake", lake, *lake_days)]
        assert results(ranks)[:2] == ["", ""]
        run.down()
        assert len(list(out.glob("sea_*.nc"))) == sea_days[1]
        assert len(list(out.glob("pond_*.nc"))) == lake_days[1]
    found = [xarray.load_dataset(file).sst[0, 3:] for file in sorted(out.glob("pond_*.nc"))]
    expected = [ocean.mean("sst", ocean.puts_of_days(day, day + 1))[3:] for day in range(11)]
    np.testing.assert_allclose(found, expected, rtol=1e-14)


def test_four_ranks_archive_one_cell_with_its_months(start_run):
    run = start_run(with_archiver(4).replace("2030-01-30", "2030-02-01"))
    ranks = [start_archiver(run, "--monthly", "--grid", "1x1", rank=rank) for rank in range(4)]
    assert results([run.spawn(ocean.run_ocean, 28), *ranks])[1:] == [""] * 4
    assert len(dataset(run.dir / "archive").time) == 28
    puts = np.ma.stack([ocean.fields(t)["sst"] for t in ocean.puts_of_days(0, 28)])
    area = np.broadcast_to(ocean.grid().area, puts.shape)
    february = dataset(run.dir / "archive" / "monthly")
    assert february.sst.item() == pytest.approx(np.ma.average(puts, weights=area), rel=1e-12)
