"""Levels that are upside down are refused, in whatever units or coordinate they are labelled."""

import pytest
import xarray

import gridlink
from tests.harness import gridlink_command
from tests.support.arrays.levels import DEPTHS, at_depths, started
from tests.support.stand_in.parts import DAYS

PRESSURES = 'values = [1000, 850, 500], units = "hPa"'
IN_ORDER = [
    (PRESSURES, [100000, 85000, 50000], {"units": "Pa"}),
    (PRESSURES, [110, 1457, 5574], {"units": "m", "positive": "up"}),
    (DEPTHS, [500.3, 1510.0, 2990.0], {"units": "cm"}),
    (DEPTHS, [-5, -15, -30], {"units": "m", "positive": "down"}),
    (DEPTHS, [1, 2, 3], {"positive": "down"}),
]


@pytest.mark.parametrize(("levels", "values", "labels"), IN_ORDER)
def test_of_a_put_and_of_a_forcing_file(start_run, levels, values, labels):
    run = started(start_run, levels)
    z = xarray.DataArray([1.0, 2.0, 3.0], {"lev": ("lev", values, labels)}, name="z")
    z[::-1].expand_dims(time=2).assign_coords(time=DAYS).to_netcdf(run.path / "reversed.nc")
    refused = run.start(gridlink_command("stand-in", "sea", "reversed.nc"))
    assert refused.wait() and "levels in another order" in refused.output
    with run.join("sea") as link:
        with pytest.raises(gridlink.UsageError, match="levels in another order"):
            link.put("out", 0, {"z": z[::-1]})
        link.put("out", 0, {"z": z})


def test_bare_level_numbers_say_nothing_of_evenly_spaced_values(start_run):
    with started(start_run, "values = [30, 20, 10]").join("sea") as link:
        link.put("out", 0, {"z": xarray.DataArray([1.0, 2.0, 3.0], {"lev": [1, 2, 3]})})
        assert link.next_time("out") > 0


@pytest.mark.parametrize("given", [xarray.DataArray, list])
def test_a_put_on_other_levels_is_refused_whole_or_level_by_level(start_run, given):
    with started(start_run, DEPTHS).join("sea") as link:
        for depths, message in [((100, 500, 4000), "on the levels"), ((30, 15, 5), "order")]:
            with pytest.raises(gridlink.UsageError, match=message):
                link.put("out", 0, {"z": given(at_depths(*depths))})
        sound = at_depths(5.02, 15.1, 29.8, thickness=[10, 10.5, 20], top=[0, 10, 20.5])
        link.put("out", 0, {"z": given(sound.assign_coords(z=((), 2, {"units": "m"})))})
        assert link.next_time("out") > 0


def test_scalars_may_have_been_selected_by_place(start_run):
    with started(start_run, DEPTHS).join("sea") as link:
        link.put("out", 0, {"z": at_depths(5, 15, 30).expand_dims(lat=[26.0, 50.0]).sel(lat=50)})
        assert link.next_time("out") > 0


def test_a_coordinate_that_is_marked_as_the_axis_is_held_to_the_levels(start_run):
    def along_k(*depths):
        labels = {"units": "m", "axis": "Z"}
        return {"z": xarray.DataArray([1.0, 2, 3], {"depth": ("k", list(depths), labels)}, "k")}

    with started(start_run, DEPTHS).join("sea") as link:
        with pytest.raises(gridlink.UsageError, match="on the levels"):
            link.put("out", 0, along_k(100, 500, 2000))
        link.put("out", 0, along_k(5, 15, 30))


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [([0.99, 0.95, 0.9], [1, 2, 3]), ([1, 2, 3], [0.99, 0.95, 0.9]), ([1, 2, 3], [0, 1, 2])],
)
def test_numbers_of_levels_are_not_taken_for_their_values(start_run, ours, theirs):
    z = xarray.DataArray([1.0, 2.0, 3.0], {"lev": ("lev", theirs, {"units": "1"})})
    with started(start_run, f'values = {ours}, units = "1"').join("sea") as link:
        link.put("out", 0, {"z": z})
        assert link.next_time("out") > 0
