"""Arrays with dates, and with zeros over land."""

import numpy as np

from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import run_file

HOUR = 3600


def put_dated(start_run, first, hours):
    """Puts each hour, from arrays that are dated these hours after `first`."""
    run = start_run(run_file(every="1h", read="max_behind = 99"))
    with run.join("files", grid=grid_of(4)) as link:
        for step, hour in enumerate(hours):
            date = np.datetime64(first, "ns") + np.timedelta64(hour, "h")
            link.put("out", step * HOUR, dataset(np.ones((2, 4))).assign_coords(time=date))
        return link.next_time("out") // HOUR


def with_land(sea, units, **attributes):
    data = dataset([[0.0] * 360, [sea] * 360], units=units)
    data.x.attrs |= attributes
    return data
