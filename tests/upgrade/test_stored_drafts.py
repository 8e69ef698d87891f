"""A run and its archive as 0.5.0 left them, with two days that only one rank had written.

Never write the stored one anew to make this pass. It was made, under that release, by

    python -m tests.upgrade.test_stored_drafts tests/stored/drafts_0.5.0.tar.gz
"""

import sys
import tempfile

import numpy as np
import pytest

from tests.harness import Run, results, wait_until
from tests.support import stored
from tests.support.archive.archiver import dataset, start_archiver
from tests.support.upgrade.archive import CELLS, GAINED, GRID, put_days


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, GAINED)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("the token of a stored run")
        run.up()
        ranks = [start_archiver(run, "--monthly", rank=rank) for rank in range(2)]
        with run.join("ocean", grid=GRID) as link:
            put_days(link, 0, 2)
            wait_until((run.dir / "archive" / "sea_2030-02-02.nc").exists)
            ranks[1].pause()
            put_days(link, 2, 4)
        ranks[0].result()
        ranks[1].kill()
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "archive"))


@pytest.mark.parametrize("moved", [[], [1, 2]], ids=["files stay", "files are moved"])
def test_its_half_written_days_are_finished(start_run, moved):
    run = start_run(GAINED, up=False)
    stored.unpack("drafts_0.5.0.tar.gz", run.dir)
    out = run.dir / "archive"
    assert len(list(out.glob("*.nc"))) == len(list(out.rglob("sea_2030-02-0*.draft"))) == 2
    for day in moved:
        (out / f"sea_2030-02-0{day}.nc").unlink()
    ranks = [start_archiver(run.up(), "--monthly", rank=rank) for rank in range(2)]
    with run.join("ocean", grid=GRID) as link:
        put_days(link, 4, 28)
    results(ranks)
    found = dataset(out).flow
    np.testing.assert_allclose(found[-26:], [CELLS + day + 0.75 for day in range(2, 28)])
    np.testing.assert_allclose(dataset(out / "monthly").flow[0], CELLS + 14.25)


if __name__ == "__main__":
    store(sys.argv[1])
