"""0.6.0 gave an archiver checkpoints, and left out of the cut what those need. Then a crash came.

Never write the archive anew to make this pass. It is what `store` wrote under 0.6.0.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import netCDF4

from tests.harness import cli
from tests.support import stored
from tests.support.launch.scripts import job

ARCHIVE = "stuck_after_an_edit_0.6.0.tar.gz"
TEXT = """
run = { start = "2030-01-01", end = 80 }
storage.recover = "together"
[components.ocean]
ranks = 1
command = "python ocean.py"
checkpoint_every = 20
outputs.out = { every = 10, fields.x = "1" }
[components.archiver]
ranks = 1
command = "gridlink archive"
inputs.ocean = { from = "ocean.out", every = 20, reduce = "mean", lag = 10 }
"""
EDITED = TEXT + "checkpoint_every = 20\n"
OCEAN = """
import gridlink, os
with gridlink.join("ocean", grid=gridlink.Grid.rectilinear([0, 1], [0, 1])) as link:
    for t in link.times(10):
        if t == 50 and not link.rewinds:
            os.kill(os.getpid(), 9)
        link.put("out", t, {"x": [[t + 1000.0 * bool(link.rewinds)]]})
        if link.checkpoint_due(t + 10):
            link.checkpoint(t + 10)
"""


def store(folder):
    """With 0.6.0's programs first on the PATH."""
    (folder / "ocean.py").write_text(OCEAN)
    for text, options, status in (TEXT, ["--for", "40"], 75), (EDITED, [], 1):
        (folder / "run.toml").write_text(text)
        command = ["gridlink", "run", "run.toml", "--dir", "run", *options]
        assert subprocess.run(command, cwd=folder, check=False).returncode == status
    kept = *stored.RUN_FOLDER, "token", "inheritance", "before-edit-*", "archive"
    stored.pack(folder / "run", stored.HERE / ARCHIVE, kept)


def mean(file):
    with netCDF4.Dataset(file) as dataset:
        return dataset["x"][:].item()


def test_the_job_names_a_rewind_after_which_the_run_finishes(start_run):
    stored.unpack(ARCHIVE, (run := start_run(EDITED, up=False)).dir)
    (run.path / "ocean.py").write_text(OCEAN)
    assert (command := job(run)).wait() == 1
    assert "and then give `gridlink rewind`" in command.output
    assert "archiver begins again at t=60" in cli("rewind", "--dir", run.dir).stdout
    job(run).result()
    assert [*map(mean, sorted((run.dir / "archive").glob("*.nc")))] == [5, 25, 1045, 1065]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(store(Path(scratch)))
