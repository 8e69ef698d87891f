"""A small ocean for the tools to read, and its means, worked out with numpy alone."""

import numpy as np

import gridlink

DAY = 86400
PERIOD = 6 * 3600
LON, LAT = np.linspace(0, 360, 13), np.linspace(-90, 90, 7)
SEA = np.ones((6, 12), bool)
SEA[2:4, 2:4] = SEA[0, 5] = False

OCEAN = """
[run]
name = "bay"
start = "2030-01-30"
calendar = "noleap"

[components.ocean]
ranks = 1

[components.ocean.outputs.surface]
every = "6h"
fields.sst = { units = "K", standard_name = "sea_surface_temperature" }
fields.salt = { units = "1e-3", dtype = "float32", levels = 2, long_name = "Salinity" }
"""


def fields(t):
    """Random, with a third of sst invalid at each step, and one sea cell invalid always."""
    random = np.random.default_rng(t)
    invalid = ~SEA | (random.random(SEA.shape) < 1 / 3)
    invalid[5, 0] = True
    salt = random.uniform(30, 38, (2, *SEA.shape)).astype("f4")
    return {
        "sst": np.ma.masked_array(random.uniform(270, 305, SEA.shape), invalid),
        "salt": np.ma.masked_array(salt, [~SEA, ~SEA]),
    }


def grid():
    return gridlink.Grid.rectilinear(LON, LAT, SEA)


def put_days(link, first, last):
    for t in range(first * DAY + PERIOD if first else 0, last * DAY + 1, PERIOD):
        link.put("surface", t, fields(t))


def run_ocean(days):
    with gridlink.join("ocean", rank=0, grid=grid()) as link:
        put_days(link, 0, days)


def mean(name, times, coarser=1):
    """Over these puts, and over blocks of `coarser` × `coarser` cells. NaN where missing."""
    puts = np.ma.stack([fields(t)[name].astype("f8") for t in times])
    weight = ~puts.mask * np.diff(np.sin(np.radians(LAT)))[:, None]

    def total(values):
        blocks = (*values.shape[1:-2], 6 // coarser, coarser, 12 // coarser, coarser)
        return values.sum(axis=0).reshape(blocks).sum(axis=(-3, -1))

    with np.errstate(invalid="ignore"):
        return total(puts.filled(0) * weight) / total(weight)


def puts_of_days(first, last):
    return range(first * DAY + PERIOD, last * DAY + 1, PERIOD)
