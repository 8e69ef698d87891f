"""Names and dates that lie at the edge of what the archiver takes."""

import pytest

from gridlink.apps.choices import guest_inputs
from gridlink.config.runfile import parse
from gridlink.dates import DAY, month_around
from tests.support.archive.ocean import OCEAN


def test_outputs_that_differ_only_in_the_place_of_the_dot_are_both_read():
    run = parse("""
        components.ocean = { ranks = 1, outputs.ice_flux = { every = 1, fields = ["x"] } }
        components.ocean_ice = { ranks = 1, outputs.flux = { every = 1, fields = ["x"] } }
    """)
    inputs = guest_inputs(run, [], [], 1)
    assert {name: keys["from"] for name, keys in inputs.items()} == {
        "ocean__ice_flux": "ocean.ice_flux",
        "ocean_ice__flux": "ocean_ice.flux",
    }


@pytest.mark.filterwarnings("ignore:this date/calendar/year zero convention")
@pytest.mark.parametrize("calendar", ["standard", "julian", "noleap"])
def test_the_month_before_year_1_ends_where_that_begins(calendar):
    run = parse(OCEAN.replace("2030-01-30", "0001-01-01").replace("noleap", calendar))
    assert month_around(run, -DAY) == (-31 * DAY, 0)
    assert month_around(run, 40 * DAY) == (31 * DAY, 59 * DAY)
