"""A run whose inputs have every key that a release knew, stopped in mid-window.

Under a release, `python tests/support/upgrade/every_key.py ARCHIVE` packs it, beside what the
release gives when it goes on itself. If the name has `edited` in it, the run has then had one job
under other ranks, masks, fields, periods and lags.
"""

import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

import netCDF4
import numpy as np

import gridlink

STEP, CUT = 10, 40
EDIT, STOP, END = 40, 80, 160
TEXT = """
[storage]
keep_checkpoints = 3
[components.ocean]
ranks = 2
checkpoint_every = 40
[components.ocean.outputs.out]
every = 10
fields = { x = "K", cover = "1", u = "m s-1", v = "m s-1", total = { extensive = true } }
[components.watcher]
ranks = 1
inputs.late = { from = "ocean.out", fields = ["x"], lag = 20, initial = "first.nc" }
inputs.mean = { from = "ocean.out", fields = ["x"], every = 30, reduce = "mean" }
[components.air]
ranks = 2
checkpoint_every = 40
[components.air.inputs]
mean = { X, every = 60, reduce = "mean", fill = "nearest" }
late = { X, lag = 90, max_behind = 12, initial = "first.nc", fill = 3.0 }
side = { X, lag = 10, grid = "side", method = "bilinear", delivery = "direct" }
second = { X, lag = 10, method = "conservative2", delivery = "bundled" }
nearest = { X, every = 30, reduce = "min", method = "nearest" }
mapped = { X, lag = 10, weights = "map.nc" }
strays = { X, lag = 10, strays = "nearest", normalize = "cell", budget = true }
near = { X, lag = 10, strays = "nearest", strays_within = "4000km", normalize = "covered" }
areas = { X, every = 30, reduce = "sum", areas = "model" }
[components.air.inputs.wind]
from = "ocean.out"
lag = 10
fields = ["u", "v", "total"]
vectors = [["u", "v"]]
strays = "drop"
[components.air.inputs.derived]
from = "ocean.out"
every = 30
reduce = "mean"
fields.celsius = { from = "x", units = "degC", method = "bilinear", fill = "nearest" }
fields.icy = { from = "x", weight_by = "cover" }
fields.speed = { expr = "u * u + v * v" }
[components.air.inputs.ground]
merge.sea = { from = "ocean.out", lag = 10, rest = true, fields = ["x"] }
merge.ice = { from = "ocean.out", fields.x = { weight_by = "cover" } }
"""
SINCE_0_6 = """
[components.air.inputs.between]
from = "ocean.slow"
every = 10
lag = 20
fields = { x.between = "linear", u.between = "hold", v.between = "next" }
[components.air.inputs.smooth]
from = "ocean.out"
lag = 10
fields.x = { method = "gaussian", conserve = "scale" }
fields.u = { method = "distance", conserve = "add" }
fields.v = { method = "patch" }
[components.air.inputs.spread]
from = "ocean.out"
lag = 10
fields = ["x"]
strays = "nearest"
spread = "6000km"
normalize = "cell"
[components.ocean.outputs.slow]
every = 20
fields = ["x", "u", "v"]
"""
EDITS = {
    "[components.air]\nranks = 2": "[components.air]\nranks = 3",
    "fields.speed": 'fields.twice = { expr = "2 * x" }\nfields.speed',
    "lag = 20, initial": "lag = 10, initial",
    'every = 30, reduce = "sum"': 'every = 60, reduce = "sum"',
}


def text(name, edited=False):
    found = TEXT + ("" if "0.5.0" in name else SINCE_0_6)
    for old, new in EDITS.items() if edited else ():
        found = found.replace(old, new)
    return found.replace("{ X,", '{ from = "ocean.out", fields = ["x"],')


def _grid(columns, rows, north, land):
    index = np.arange(columns * rows).reshape(rows, columns)
    edges = np.linspace(0, 360, columns + 1), np.linspace(-north, north, rows + 1)
    area = 10 / index.size + index / 1000
    return gridlink.Grid.rectilinear(*edges, ~np.isin(index, land), model_area=area)


def _cells(grid, rank, ranks):
    return np.asarray(grid.index).ravel()[rank::ranks]


def _write_files(place):
    with netCDF4.Dataset(place / "first.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("y", 3)
        file.createDimension("x_", 4)
        file.createVariable("x", "f8", ("y", "x_"))[:] = -99.0
        file["x"].units = "K"
    with netCDF4.Dataset(place / "map.nc", "w", format="NETCDF3_CLASSIC") as file:
        for name, size in ("n_a", 40), ("n_b", 12), ("n_s", 24):
            file.createDimension(name, size)
        file.createVariable("row", "i4", "n_s")[:] = np.arange(24) // 2 + 1
        file.createVariable("col", "i4", "n_s")[:] = np.arange(24) + 9
        file.createVariable("S", "f8", "n_s")[:] = 0.5
        file.map_method = "weighted sum"


def command(*words):
    subprocess.run([sys.executable, "-m", "gridlink", *map(str, words)], check=True)


def _join(run, edited):
    sea = _grid(8, 5, 80, [0, 7] if edited else [0, 7, 35])
    air, side, ranks = _grid(4, 3, 60, [5]), _grid(3, 2, 50, []), 3 if edited else 2
    links = [
        gridlink.join("ocean", rank=rank, grid=sea, cells=_cells(sea, rank, 2), run=run)
        for rank in range(2)
    ]
    for rank in range(ranks):
        grids = {"": air, "side": side}
        cells = {name: _cells(grid, rank, ranks) for name, grid in grids.items()}
        links.append(gridlink.join("air", rank=rank, grid=grids, cells=cells, run=run))
    return links, gridlink.join("watcher", rank=0, grid=air, run=run)


def _put(link, t):
    cells = np.arange(40)[link.rank :: 2]
    for name, output in link.spec.outputs.items():
        if link.due(name, t):
            noise = {f: (cells * 37 + t + 5 * n) % 29 / 29 for n, f in enumerate(output.fields)}
            link.put(name, t, noise | {"x": 280 + noise["x"]})


def _read(link, now):
    found = {}
    for input in dict.fromkeys(name.split(".")[0] for name in link.spec.inputs):
        while (t := link.next_time(input)) <= now:
            for name, values in (frame := link.get(input, t)).items():
                planes = values.filled(np.nan), frame.fraction(name)
                found[f"{link.component} {link.rank} {input} {name} {t}"] = np.stack(planes)
    return found


def job(place, name, end, edited=False, options=()):
    """Gives each field that was read, as its values above its fractions."""
    run, found = place / "run", {}
    (place / "run.toml").write_text(text(name, edited))
    command("up", place / "run.toml", "--dir", run, "--brokers", 2, *options)
    with ExitStack() as stack:
        stack.callback(command, "down", "--dir", run)
        models, watcher = _join(run, edited)
        for link in (*models, watcher):
            stack.enter_context(link)
        for t in range(models[0].restart_time, end, STEP):
            for link in models:
                _put(link, t)
            for link in (*models, watcher):
                found |= _read(link, t)
            for link in models if (t + STEP) % CUT == 0 else ():
                link.checkpoint(t + STEP)
        for link in (*models, watcher):
            link.close()
    return found


def store(archive):
    name, edited = Path(archive).name, "edited" in Path(archive).name
    kept = "run.json", "stopped", "cluster.sqlite*", "data", "inheritance", "before-edit-*"
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "w:xz") as tar:
        _write_files(place := Path(scratch))
        if edited:
            job(place, name, EDIT)
        job(place, name, STOP, edited, ["--remask"] * edited)
        for pattern in "*.nc", *(f"run/{each}" for each in kept):
            for path in place.glob(pattern):
                tar.add(path, path.relative_to(place))
        np.savez(place / "frames.npz", **job(place, name, END, edited))
        tar.add(place / "frames.npz", "frames.npz")


if __name__ == "__main__":
    store(sys.argv[1])
