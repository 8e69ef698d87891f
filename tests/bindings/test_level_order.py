"""Levels that are upside down are refused, in whatever units or coordinate they are labelled."""

import pytest
import xarray

import gridlink
from tests.bindings.test_stand_in_parts import DAYS, RUN
from tests.harness import gridlink_command

PRESSURES = 'values = [1000, 850, 500], units = "hPa"'
DEPTHS = 'values = [5, 15, 30], units = "m", positive = "down"'
IN_ORDER = [
    (PRESSURES, [100000, 85000, 50000], {"units": "Pa"}),
    (PRESSURES, [110, 1457, 5574], {"units": "m", "positive": "up"}),
    (DEPTHS, [500.3, 1510.0, 2990.0], {"units": "cm"}),
    (DEPTHS, [-5, -15, -30], {"units": "m", "positive": "down"}),
    (DEPTHS, [1, 2, 3], {"positive": "down"}),
]


def started(start_run, levels):
    return start_run(
        RUN.replace('fields = ["x"]', f"scalars = true, fields.z.levels = {{{levels}}}")
    )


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
