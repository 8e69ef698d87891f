"""Open bugs of archives whose files were compressed before a backup was restored."""

import shutil

import numpy as np
import xarray

from tests.apps.test_archive_drafts_of_other_histories import TWO_RANKS, even_job, job, restore
from tests.known_issues.verdict import open_bug, promised


def restored_past_compression(start_run, tmp_path, value):
    run = even_job(start_run(TWO_RANKS), range(2), out := tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    even_job(run.up(), range(2, 5), out, value)
    for file in list(out.glob("*.nc")):
        data = xarray.load_dataset(file, decode_cf=False)
        data.x.values = data.x.values.round()
        data.to_netcdf(file, encoding={"x": {"zlib": True}})
    return restore(run, tmp_path)


@open_bug("edits2/02")
def test_a_file_of_0_4_0_that_was_compressed_with_loss_is_the_runs_own(start_run, tmp_path):
    run = restored_past_compression(start_run, tmp_path, 0.25)
    for digests in list(tmp_path.glob("a/.gridlink/*/*.digests")):
        digests.unlink()  # That release kept none.
    promised(job(run, range(2, 6), tmp_path / "a", value=0.25) == [0, 0], "the folder is refused")


@open_bug("experiments/06")
def test_no_day_is_lost_as_a_folder_of_compressed_files_is_left(start_run, tmp_path):
    run, north = restored_past_compression(start_run, tmp_path, 0), np.repeat([0, 100], 3)[:, None]
    assert job(run, range(2, 7), tmp_path / "a", value=north) == [0, 1]
    promised(job(run, [7], tmp_path / "b", value=north) == [0, 0], "a day cannot be finished")
