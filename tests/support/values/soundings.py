"""A run whose reader takes an atmosphere's other levels at three stations."""

import numpy as np
import xarray

import gridlink
from tests.support.values.columns import GRID, IN_LAYERS, ON_LEVELS, OUTPUT, STEP, expected, state

DAY = 4 * STEP
LON, LAT, NAMES = [10, 200, 200], [-80, 30, 30], ["Süd", "twin", "the other twin"]
POINTS, CELLS = gridlink.Grid.points(LON, LAT), [0, 15, 15]
FIELDS = f"""fields.a = {{ from = "t", levels = {ON_LEVELS} }}
fields.b = {{ from = "t", levels = {IN_LAYERS} }}"""
DAILY = 'every = "1d"\nreduce = "mean"\nlag = "6h"'


def text(read="", reader="", run="", air="", fields=FIELDS):
    return f"""
[run]
start = "2030-01-30"
{run}
[storage]
keep_checkpoints = 9
[components.air]
ranks = 2
checkpoint_every = "12h"
{air}
[components.air.outputs.out]
{OUTPUT}
[components.reader]
ranks = 1
{reader}
[components.reader.inputs.in]
from = "air.out"
max_behind = 20
{read}
{fields}
"""


def put(run, begin, end, shift=0, name="air"):
    """Both ranks, with their checkpoints."""
    rows = np.s_[:1], np.s_[1:]
    links = [run.join(name, k, grid=GRID, cells=GRID.index[own]) for k, own in enumerate(rows)]
    for t in range(begin, end, STEP):
        for link, own in zip(links, rows, strict=True):
            link.put("out", t, {name: values[:, own] for name, values in state(t, shift).items()})
        for link in links if links[0].checkpoint_due(t + STEP) else ():
            link.checkpoint(t + STEP)
    for link in links:
        link.close()


def at_stations(puts, shift=0):
    """By field, its values and fractions."""
    pairs = zip("ab", expected(puts, shift), strict=True)
    return {name: [each.reshape(2, -1)[:, CELLS] for each in pair] for name, pair in pairs}


def check(frame, shift=0, names="ab"):
    right = at_stations(range(frame.window[0], frame.window[1] + 1, STEP), shift)
    for name in names:
        np.testing.assert_allclose(frame[name].filled(np.nan), right[name][0], rtol=1e-13)
        np.testing.assert_allclose(frame.fraction(name), right[name][1], atol=1e-14)


def write_stations(path, names=NAMES):
    coords = {
        "lon": ("site", np.array(LON, float), {"units": "degrees_east"}),
        "lat": ("site", np.array(LAT, float), {"units": "degrees_north"}),
    }
    if names:
        coords["id"] = "site", names, {"cf_role": "timeseries_id"}
    xarray.Dataset(coords=coords, attrs={"featureType": "timeSeries"}).to_netcdf(path)
    return path
