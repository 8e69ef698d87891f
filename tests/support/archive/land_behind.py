"""A job that ends while the archiver's rank over land is days behind."""

import numpy as np

from gridlink.apps.choices import chosen_grid
from tests.harness import gridlink_command, results
from tests.support.archive.land import DAY, SEA, text

TWO_FIELDS = text(4).replace('fields.x = "K"', 'fields = ["x", "y"]')
TWO_FIELDS = TWO_FIELDS.replace('lag = "1d"', 'lag = "1d", fields.x = {}')
ON_6X4 = "archive", "--component", "archiver", "--grid", "6x4"


def put_both(run, days):
    with run.join("ocean", grid=SEA) as ocean:
        for day in days:
            ocean.put("out", day * DAY, dict.fromkeys("xy", np.full(SEA.shape, float(day))))


def four_days(run, last_read):
    """The rank over land stops at another day."""
    sea = [run.start(gridlink_command(*ON_6X4), rank) for rank in (1, 2, 3)]
    land = run.join("archiver", 0, grid=chosen_grid("6x4"), cells=np.arange(6))
    put_both(run, range(4))
    for day in range(1, last_read + 1):
        land.get("sea", day * DAY)
    land.close()
    results(sea)
    run.down()
