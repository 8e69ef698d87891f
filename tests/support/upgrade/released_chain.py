"""A chain of jobs that recovers together, with reads between puts, two archivers and a recording.

Under a release, `python tests/support/upgrade/released_chain.py store ARCHIVE` packs what the first
job leaves in mid-month, beside the reads and files that the release then gives when it goes on
itself.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

import gridlink

DAY = 86400
END = 30 * DAY
TEXT = """
[run]
start = "2030-02-01"
end = "30d"
[storage]
recover = "together"
[components.air]
ranks = 1
command = "python models.py air"
checkpoint_every = "2d"
outputs.wind = { every = "1d", fields.x = { units = "m s-1" } }
outputs.rain = { every = "1d", fields.x = { units = "kg m-2 s-1" } }
[components.ocean]
ranks = 1
command = "gridlink record recording -- python models.py ocean"
checkpoint_every = "2d"
inputs.wind = { from = "air.wind", every = "6h", between = "linear" }
inputs.rain = { from = "air.rain", every = "6h", between = "hold" }
[components.ocean.outputs.surface]
every = "6h"
fields.sst = { units = "K" }
fields.salt = { units = "psu", levels = 2 }
fields.runoff = { units = "kg s-1", extensive = true }
[components.files]
ranks = 2
command = "gridlink archive --monthly --out files"
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean", lag = "6h" }
[components.store]
ranks = 2
command = "gridlink archive --monthly --format zarr --out store"
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean", lag = "6h" }
"""
AIR = gridlink.Grid.rectilinear(np.linspace(0, 360, 4), np.linspace(-90, 90, 3))
OCEAN = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), np.linspace(-90, 90, 5))


def _noise(grid, t, seed):
    return (np.asarray(grid.index) * 37 + t // 3600 * 11 + seed * 5) % 29 / 29


def air():
    with gridlink.join("air", grid=AIR) as link:

        def put(t):
            for seed, output in enumerate(("wind", "rain")):
                if link.due(output, t):
                    link.put(output, t, {"x": _noise(AIR, t, seed)})

        for t in link.times(DAY):
            put(t)
            if link.checkpoint_due(t + DAY):
                link.checkpoint(t + DAY)
        put(link.next_time("wind"))


def ocean_reads(link, t):
    return {f"{name} {t}": link.get(name, t)["x"].tolist() for name in ("wind", "rain")}


def ocean():
    found = {}
    with gridlink.join("ocean", grid=OCEAN) as link:
        for t in link.times(DAY // 4):
            found |= ocean_reads(link, t)
            fields = {
                "sst": np.ma.masked_array(280 + _noise(OCEAN, t, 0), _noise(OCEAN, t, 1) < 0.2),
                "salt": 35 + np.stack([_noise(OCEAN, t, 2), _noise(OCEAN, t, 3)]),
                "runoff": _noise(OCEAN, t, 4),
            }
            link.put("surface", t, fields)
            if link.checkpoint_due(t + DAY // 4):
                link.checkpoint(t + DAY // 4)
    Path("reads.json").write_text(json.dumps(found))


def job(place, *options):
    """Its exit status."""
    (place / "run.toml").write_text(TEXT)
    shutil.copy(__file__, place / "models.py")
    words = [sys.executable, "-m", "gridlink", "run", "run.toml", "--dir", "run", *options]
    return subprocess.run(words, cwd=place).returncode


def store(archive):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "w:xz") as tar:
        place = Path(scratch)
        assert job(place, "--for", "10d") == 75
        shutil.rmtree(place / "run" / "logs")
        for name in ("run", "recording", "files", "store"):
            tar.add(place / name, name, filter=_portable)
        tar.add(place / "reads.json", "expected/first_reads.json")
        assert job(place) == 0
        for name in ("reads.json", "files", "store"):
            tar.add(place / name, f"expected/{name}", filter=_portable)


def _portable(entry):
    """Cards and the last status tell of the machine."""
    passing = ("run/brokers", "run/locks", "run/status.json", "run/history")
    unneeded = entry.name.startswith("expected") and ".gridlink" in entry.name
    return None if unneeded or entry.name.startswith(passing) else entry


if __name__ == "__main__":
    {"air": air, "ocean": ocean, "store": store}[sys.argv[1]](*sys.argv[2:])
