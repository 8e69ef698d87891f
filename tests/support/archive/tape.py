"""Moves an archive's finished files away, as a site does that sends them to tape."""

import shutil

from tests.support.archive.histories import DAILY, daily_job
from tests.support.archive.restored_jobs import restore

MEAN = 'inputs.sea = { from = "ocean.surface", reduce = "mean", lag = "1d", max_behind = 40 }'
MEANS = DAILY.format(ranks=1, archiver=MEAN)


def to_tape(out, spared=0):
    for file in sorted(out.glob("*.nc"))[spared:]:
        file.unlink()


def restored_in_mid_month(start_run, tmp_path):
    """Gives the run, and the archiver's options. The month's totals are three days ahead."""
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", tmp_path / "a")
    daily_job(run, range(2), *options).result()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    daily_job(run, range(2, 5), *options).result()
    to_tape(tmp_path / "a")
    return restore(run, tmp_path), options
