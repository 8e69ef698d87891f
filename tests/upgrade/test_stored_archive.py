"""A run and its archive as 0.3.0 left them, in mid-month and with a day half written.

Never write the stored one anew to make this pass. It was made, under that release, by

    python -m tests.upgrade.test_stored_archive tests/stored/archive_0.3.0.tar.gz
"""

import sys
import tempfile

import numpy as np
import pytest
import xarray

from tests.harness import Run, results, wait_until
from tests.support import stored
from tests.support.archive.archiver import dataset, start_archiver, tool
from tests.support.edits.editing import edit
from tests.support.upgrade.archive import CELLS, GAINED, GRID, TEXT, put_days


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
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


def job(run, first, last, *options):
    run.up()
    ranks = [start_archiver(run, "--monthly", *options, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=GRID) as link:
        put_days(link, first, last)
    for rank in ranks:
        rank.wait()
    run.down()
    return ranks


def resumed(start_run, text, *options):
    """Its archiver's ranks are at different reads, so an edit waits for the second job."""
    run = start_run(TEXT, up=False)
    stored.unpack("archive_0.3.0.tar.gz", run.dir)
    results(job(run, 4, 5, *options))
    return run, results(job(edit(run, text), 5, 28, *options))


@pytest.mark.parametrize("text", [TEXT, GAINED], ids=["as it was", "with new keys"])
def test_it_goes_on_as_one_dataset(start_run, text):
    run, said = resumed(start_run, text)
    assert "an earlier release began these files" in said[0]
    out = run.dir / "archive"
    found = xarray.open_mfdataset(
        f"{out}/sea_*.nc", data_vars="minimal", compat="equals", join="exact"
    )
    np.testing.assert_allclose(found.flow, [CELLS + day + 0.75 for day in range(28)])
    np.testing.assert_allclose([found.u, found.v], [[CELLS] * 28, [-2 * CELLS] * 28], atol=1e-13)
    np.testing.assert_allclose(dataset(out / "monthly").flow[0], CELLS + 14.25)
    merged = "[", "-mergetime", *sorted(out.glob("*.nc")), "]"
    assert len(tool("cdo", "-s", "showdate", *merged).stdout.split()) == 28


def test_another_folder_has_the_models_centres_and_vectors(start_run, tmp_path):
    run, new = start_run(TEXT, up=False), ("--out", tmp_path / "new")
    stored.unpack("archive_0.3.0.tar.gz", run.dir)
    for rank in job(run, 4, 4, *new):
        assert rank.wait() == 1 and "Run one more job with --out" in rank.output
    results(job(run, 4, 6))
    results(job(edit(run, GAINED), 6, 28, *new))
    assert (run.dir / "archive" / "sea_2030-02-04.nc").exists()
    found = xarray.load_dataset(tmp_path / "new" / "sea_2030-02-28.nc")
    assert found.lat.values.tolist() == [3, 13]
    np.testing.assert_allclose([found.u[0], found.v[0]], [CELLS, -2 * CELLS], atol=1e-13)


if __name__ == "__main__":
    store(sys.argv[1])
