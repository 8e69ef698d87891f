"""A month of two models and an archiver, written only with what every release has documented.

Under a release, `python tests/support/upgrade/released.py ARCHIVE` stops it in mid-day and packs
what is left, beside the frames and archive files that the release then gives when it goes on
itself.
"""

import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

import gridlink

STEP, DAY = 6 * 3600, 86400
STOP, END = 3 * DAY, 28 * DAY + STEP
"""The first job's last put is at 18:00. The second goes on from the checkpoint at noon."""
COMPARED = 6 * DAY
"""Later reads show only in the month's mean."""
TEXT = """
[run]
start = "2030-02-01"
[components.ocean]
ranks = 2
checkpoint_every = "12h"
inputs.rain = { from = "air.fluxes", lag = "6h", budget = true, normalize = "cell" }
[components.ocean.outputs.surface]
every = "6h"
fields.sst = { units = "K" }
fields.ice = { units = "K" }
fields.cover = { units = "1" }
fields.u = { units = "m s-1", dtype = "float32" }
fields.v = { units = "m s-1", dtype = "float32" }
fields.salt = { units = "psu", levels = 2 }
[components.air]
ranks = 2
checkpoint_every = "12h"
outputs.fluxes = { every = "6h", fields.rain = { units = "kg m-2 s-1" } }
[components.air.inputs]
late = { from = "ocean.surface", lag = "18h", fields = ["salt"], fill = "nearest" }
wind = { from = "ocean.surface", every = "12h", fields = ["u", "v"], vectors = [["u", "v"]] }
sum = { from = "ocean.surface", every = "1d", reduce = "sum", fields = ["sst"], lag = "6h" }
max = { from = "ocean.surface", every = "1d", reduce = "max", fields = ["ice"] }
[components.air.inputs.mean]
from = "ocean.surface"
every = "2d"
reduce = "mean"
fields.ice = { weight_by = "cover" }
fields.sst = { method = "conservative2" }
fields.cover = { method = "bilinear" }
[components.archiver]
ranks = 2
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean", fields = ["sst", "ice"] }
"""


def _grids():
    sea = np.arange(40).reshape(5, 8) % 7 > 0
    ocean = gridlink.Grid.rectilinear(np.linspace(0, 360, 9), np.linspace(-80, 90, 6), sea)
    lon, lat = np.meshgrid(np.linspace(10, 370, 6), np.linspace(-60, 60, 4))
    lon = lon + lat / 6
    corners = [np.stack([a[:-1, :-1], a[:-1, 1:], a[1:, 1:], a[1:, :-1]], -1) for a in (lon, lat)]
    return {"ocean": ocean, "air": gridlink.Grid.polygons(*corners, angle=np.full((3, 5), 20.0))}


def join(component, rank, **options):
    grid = _grids()[component]
    cells = np.asarray(grid.index).ravel()[rank::2]
    return gridlink.join(component, rank=rank, grid=grid, cells=cells, **options), cells


def _fields(cells, step):
    def noise(seed):
        return (cells * 37 + step * 11 + seed * 5) % 29 / 29

    return {
        "sst": 280 + noise(0),
        "ice": np.ma.masked_array(260 + noise(1), noise(2) < 0.3),
        "cover": noise(3),
        "u": noise(4),
        "v": -noise(5),
        "salt": 35 + np.stack([noise(6), noise(7)]),
        "rain": noise(8),
    }


def read(link, t):
    """Each field of each frame that is due, as its values above its fractions."""
    found = {}
    for input in link.spec.inputs:
        for name, values in (frame := link.get(input, t)).items() if link.due(input, t) else ():
            planes = values.filled(np.nan), frame.fraction(name)
            found[f"{link.component} {link.rank} {input} {name} {t}"] = np.stack(planes)
    return found


def command(*words):
    return [sys.executable, "-m", "gridlink", *map(str, words)]


def job(place, end):
    """The air is recorded."""
    run, found = place / "run", {}
    (place / "run.toml").write_text(TEXT)
    up = command("up", place / "run.toml", "--dir", run, "--simulate-machines")
    subprocess.run(up, check=True)
    archive = command("archive", "--dir", run, "--component", "archiver", "--monthly", "--rank")
    archivers = [subprocess.Popen([*archive, str(rank)]) for rank in range(2)]
    try:
        ranks = [join("ocean", rank, run=run) for rank in range(2)]
        os.environ["GRIDLINK_RECORD"] = str(place / "recording")
        ranks += [join("air", rank, run=run) for rank in range(2)]
        for t in range(ranks[0][0].restart_time, end, STEP):
            for link, cells in ranks:
                if t % (2 * STEP) == 0:
                    link.checkpoint(t)
                [(name, output)] = link.spec.outputs.items()
                fields = _fields(cells, t // STEP)
                link.put(name, t, {field: fields[field] for field in output.fields})
            for link, _ in ranks:
                found |= read(link, t)
        for link, _ in ranks:
            link.close()
        assert [archiver.wait(120) for archiver in archivers] == [0, 0]
    finally:
        os.environ.pop("GRIDLINK_RECORD", None)
        for archiver in archivers:
            archiver.kill()
            archiver.wait()
        subprocess.run(command("down", "--dir", run), check=True)
    return {key: value for key, value in found.items() if int(key.split()[-1]) < COMPARED}


def store(archive):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "w:xz") as tar:
        place = Path(scratch)
        found = job(place, STOP)
        shutil.rmtree(place / "run" / "logs")
        for name in ("run", "recording"):
            tar.add(place / name, name, filter=_portable)
        np.savez(place / "frames.npz", **found | job(place, END))
        tar.add(place / "frames.npz", "frames.npz")
        tar.add(place / "run" / "archive", "archive", filter=_portable)


def _portable(entry):
    """Cards and the last status tell of the machine."""
    passing = ("run/brokers", "run/locks", "run/status.json", "run/history", "archive/.gridlink")
    return None if entry.name.startswith(passing) else entry


if __name__ == "__main__":
    store(sys.argv[1])
