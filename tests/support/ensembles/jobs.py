"""Three oceans with one weather, one filter and an archiver, and the values that they must get."""

import json
import shlex
from pathlib import Path

import numpy as np
import xarray

from tests.support.ensembles.model import STEP, sst

DAY = 86400
MODEL = f"python {shlex.quote(str(Path(__file__).with_name('model.py')))}"
ENSEMBLE = f"""
[run]
start = "2030-01-01"
end = "3d"
members = 3

[components.weather]
ranks = 1
command = "{MODEL}"
checkpoint_every = "1d"
outputs.air = {{ every = "6h", fields.tair = "K" }}

[components.ocean]
per_member = true
ranks = 2
command = "{MODEL}"
checkpoint_every = "1d"
outputs.surface = {{ every = "6h", fields.sst = {{ units = "K", valid = [250, 320] }} }}
inputs.air = {{ from = "weather.air", every = "12h", reduce = "mean", lag = "6h" }}
inputs.analysis = "filter.analysis"

[components.filter]
ranks = 1
command = "{MODEL}"
checkpoint_every = "1d"
outputs.analysis = {{ every = "6h", per_member = true, fields.increment = "K" }}
inputs.prior = {{ from = "ocean.surface", fields = {{ sst = "sst", mean = {{ from = "sst", across = "mean" }} }} }}

[components.archiver]
ranks = 2
command = "gridlink archive"

[components.archiver.inputs.sea]
from = "ocean.surface"
every = "1d"
reduce = "mean"
lag = "6h"
fields.sst = "sst"
fields.sst_mean = {{ from = "sst", across = "mean" }}
fields.sst_spread = {{ from = "sst", across = "std" }}
"""  # noqa: E501
LOSING = ENSEMBLE.replace("members = 3", "members = 3\nmin_members = 2")


def prepared(start_run, text, **faults):
    """A run that has not begun. Each fault is given as `kind=(member, time)`."""
    run = start_run(text, up=False)
    for folder in "reads", "starts", "faults":
        (run.path / folder).mkdir()
    for kind, (member, time) in faults.items():
        (run.path / "faults" / f"{member}.{kind}").write_text(str(time))
    return run


def edit(run, old, new):
    text = run.file.read_text()
    assert old in text
    run.file.write_text(text.replace(old, new))


def entries(run, folder, name):
    file = run.path / folder / name
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def members_at(t, lost):
    """All members' values, with NaN for those that are `lost`, which has the cut of each."""
    return np.array([sst(m, t) * (np.nan if t >= lost.get(m, np.inf) else 1) for m in range(3)])


def check_reads(run, lost=None, end=3 * DAY):
    """Of each time, the last that a rank made. Earlier ones may be of an abandoned history."""
    lost = lost or {}
    priors = dict(entries(run, "reads", "filter.0.prior"))
    for t in range(0, end, STEP):
        np.testing.assert_allclose(priors[t]["sst"], members_at(t, lost), rtol=1e-13)
        np.testing.assert_allclose(priors[t]["mean"], np.nanmean(members_at(t, lost), 0), 1e-13)
    for member, rank in np.ndindex(3, 2):
        airs = dict(entries(run, "reads", f"ocean@{member}.{rank}.air"))
        analyses = dict(entries(run, "reads", f"ocean@{member}.{rank}.analysis"))
        for t in range(0, min(end, lost.get(member, end)), STEP):
            increment = np.nanmean(members_at(t, lost), 0) - sst(member, t)
            np.testing.assert_allclose(analyses[t]["increment"], increment[rank], atol=1e-11)
            if t and t % (2 * STEP) == 0:
                np.testing.assert_allclose(airs[t]["tair"], [t - 1.5 * STEP] * 4, rtol=1e-13)


def archived(folder):
    if (store := folder / "sea.zarr").exists():
        return xarray.open_zarr(store, chunks=None).load()
    files = [xarray.load_dataset(file) for file in sorted(folder.glob("sea_*.nc"))]
    return xarray.concat(files, "time", data_vars="minimal", coords="minimal", compat="override")


def check_archive(folder, lost=None, days=3):
    found = archived(folder)
    assert found.sst.dims == ("time", "member", "lat", "lon") and found.sizes["time"] == days
    assert found.member.standard_name == "realization" and list(found.member) == [0, 1, 2]
    assert found.sst_spread.cell_methods == "time: mean area: mean realization: standard_deviation"
    for day in range(days):
        means = np.mean([members_at(day * DAY + k * STEP, lost or {}) for k in range(4)], axis=0)
        np.testing.assert_allclose(found.sst[day], means, rtol=1e-13)
        np.testing.assert_allclose(found.sst_fraction[day], np.isfinite(means), rtol=1e-6)
        np.testing.assert_allclose(found.sst_mean[day], np.nanmean(means, 0), rtol=1e-13)
        np.testing.assert_allclose(found.sst_mean_fraction[day], np.isfinite(means).mean(), 1e-6)
        np.testing.assert_allclose(found.sst_spread[day], np.nanstd(means, 0, ddof=1), rtol=1e-9)
