"""Reading the archive's files back, and comparing them with the daily means worked out anew."""

from pathlib import Path
from typing import NamedTuple

import cftime
import netCDF4
import numpy as np

from gridlink.apps.demo.scenario import DAY
from gridlink.apps.demo.wiring import CALENDAR, FEEDS, START
from gridlink.apps.demo.world import World, everywhere


class ArchiveCheck(NamedTuple):
    due: int
    found: int
    values: int
    wrong: int


def check_archive(world: World, archive: Path) -> ArchiveCheck:
    due = found = values = wrong = 0
    if world.scenario.apart or not world.scenario.consumers:
        return ArchiveCheck(0, 0, 0, 0)
    for name, feed in FEEDS["archiver"].items():
        domain = world.domains[feed.producer]
        answer = None
        for t in feed.reads(world.scenario.steps):
            due += 1
            date = cftime.num2date(t - DAY, f"seconds since {START}", CALENDAR)
            file = archive / f"{name}_{date.strftime('%Y-%m-%d')}.nc"
            if file.exists():
                answer = answer or domain.copy(feed.scales, np.arange(domain.grid.size), everywhere)
                with netCDF4.Dataset(file) as data:
                    wrong += answer.wrong_in(lambda field: data[field][0].ravel(), feed.steps_in(t))
                found += 1
                values += answer.size
    return ArchiveCheck(due, found, values, wrong)
