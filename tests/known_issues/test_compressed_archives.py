"""Open bugs of archives whose files were compressed before a backup was restored."""

import numpy as np

from tests.apps.test_archive_drafts_of_other_histories import (
    compress_with_loss,
    job,
    restored_to_day_2,
)
from tests.known_issues.verdict import open_bug, promised


@open_bug("edits2/02")
def test_a_file_of_0_4_0_that_was_compressed_with_loss_is_the_runs_own(start_run, tmp_path):
    run = restored_to_day_2(start_run, tmp_path, 0.25)
    compress_with_loss(tmp_path / "a")
    for digests in list(tmp_path.glob("a/.gridlink/*/*.digests")):
        digests.unlink()  # That release kept none.
    promised(job(run, range(2, 6), tmp_path / "a", value=0.25) == [0, 0], "the folder is refused")


@open_bug("experiments/06")
def test_no_day_is_lost_that_a_killed_rank_had_yet_to_copy(start_run, tmp_path):
    run, north = restored_to_day_2(start_run, tmp_path, 0), np.repeat([0, 100], 3)[:, None]
    assert job(run, range(2, 7), tmp_path / "a", value=north) == [0, 1]
    (copy,) = tmp_path.rglob("sea_1980-01-04.nc.compared/kept.*")
    copy.unlink()  # A rank that is restarted makes none of the read that it repeats.
    compress_with_loss(tmp_path / "a")
    promised(job(run, [7], tmp_path / "b", value=north) == [0, 0], "a day cannot be finished")
