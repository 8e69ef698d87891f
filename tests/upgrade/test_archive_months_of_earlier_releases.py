"""Monthly means in archives that lack the notes of today's archiver."""

import numpy as np
import pytest

from tests.support.archive import meanings, recounts
from tests.support.archive.histories import daily_job, means
from tests.support.archive.tape import restored_in_mid_month
from tests.support.edits.editing import edit


def test_a_month_of_0_4_0_has_no_days_of_an_abandoned_history(start_run, tmp_path):
    run, options = restored_in_mid_month(start_run, tmp_path)
    (digests,) = tmp_path.glob("a/.gridlink/*/*.digests")
    digests.unlink()  # That release kept none.
    daily_job(run, range(2, 31), *options, value=100)
    right = pytest.approx([15 + 100 * 29 / 31])
    assert (found := means(tmp_path / "a/monthly")) in ([], right), found


def test_a_month_outlives_a_rewind_to_a_new_cut_though_a_day_was_moved_away(start_run):
    run = recounts.rewound_to_a_new_cut(start_run)
    (run.dir / recounts.SECOND).unlink()
    recounts.job(run, range(3, 28))
    assert (run.dir / recounts.MONTH).exists(), "the month has no file"


def test_the_last_day_of_0_4_0_does_not_come_back_with_another_meaning(start_run):
    meanings.job(run := start_run('run.end = "1d"' + meanings.text("{}"), up=False), [0])
    for file in (day := run.dir / "archive/sea_2030-02-01.nc"), *run.dir.rglob("steps.finished"):
        file.unlink()  # The one goes to tape, and that release did not write the other.
    meanings.job(edit(run, meanings.text(meanings.TOTAL)), [1])
    assert not day.exists(), "it is written again, as a total"


def test_a_month_of_0_4_0_mixes_no_meanings_of_an_added_field(start_run):
    plain = [
        meanings.text(b).replace(f"a = {meanings.TOTAL}", "a = {}")
        for b in (None, "{}", meanings.TOTAL)
    ]
    first, added, gained = (each.replace("02-01", "01-31") for each in plain)
    meanings.job(run := start_run(first, up=False), [0])
    meanings.job(edit(run, added), range(1, 9))
    (file,) = run.dir.rglob("*.totals")
    totals = dict(np.load(file), meaning=np.array(""))  # As that release named it.
    with file.open("wb") as stream:
        np.savez(stream, **totals)
    meanings.job(edit(run, gained), range(9, 29))
    assert "b" not in meanings.with_a_mean(run), "means and totals are added up"
