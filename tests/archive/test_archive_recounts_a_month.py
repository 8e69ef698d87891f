"""A rewind goes to a time that became a cut only after the archiver had read past it."""

import netCDF4
import pytest
import xarray

from gridlink.apps.archive.months import take_back
from tests.support.archive.histories import rewind
from tests.support.archive.ocean import DAY
from tests.support.archive.recounts import MONTH, SECOND, TEXT, job, rewound_to_a_new_cut
from tests.support.edits.editing import edit


@pytest.mark.parametrize("days", [5, 30], ids=["within the month", "from the next month"])
def test_the_month_is_that_of_a_run_which_never_went_back(start_run, days):
    finish_and_compare(start_run, rewound_to_a_new_cut(start_run, days))


def finish_and_compare(start_run, run):
    job(run, range(3, 28), later=100)
    job(straight := start_run(TEXT.format(interval=3, a="{}"), up=False), range(28), later=100)
    found, right = (xarray.load_dataset(each.dir / MONTH) for each in (run, straight))
    assert right.a.isnull().any() and right.a.mean() > 50
    xarray.testing.assert_equal(found, right)


@pytest.mark.parametrize("harm", ["rounded", "cut short", "of another day"])
def test_a_file_that_has_changed_is_not_counted(start_run, harm):
    second = (run := rewound_to_a_new_cut(start_run)).dir / SECOND
    if harm == "rounded":
        with netCDF4.Dataset(second, "a") as file:
            file["a"][:] = file["a"][:].round(3)
    else:
        first = second.with_stem("sea_2030-02-01")
        second.write_bytes(second.read_bytes()[:99] if harm == "cut short" else first.read_bytes())
    finish_and_compare(start_run, run)


def test_nor_are_days_from_before_a_field_changed_its_meaning(start_run):
    run = rewound_to_a_new_cut(start_run, a="{ extensive = true }")
    assert '"a" has changed its meaning' in job(run, range(3, 28))
    month = xarray.load_dataset(run.dir / MONTH)
    assert month.a.isnull().all() and month.b.notnull().any()


def test_the_month_outlives_a_rewind_to_where_the_run_gained_checkpoints(start_run):
    text = TEXT.format(interval=3, a="{}")
    job(run := start_run(text.replace('checkpoint_every = "3d"', ""), up=False), range(3))
    job(edit(run, text), range(3, 6))
    rewind(run, "3d")
    finish_and_compare(start_run, run)


def test_copies_between_earlier_cuts_are_dropped(start_run):
    job(run := start_run(TEXT.format(interval=3, a="{}"), up=False), range(28))
    days = {int(file.name.split(".")[1]) // DAY for file in run.dir.rglob("*.cut")}
    assert 27 in days and min(days) > 12


def test_totals_that_cannot_be_read_are_not_taken_for_damaged(tmp_path):
    (totals := tmp_path / "0-12.totals").symlink_to("/proc/self/mem")  # A read gives EIO.
    with pytest.raises(OSError, match="Input/output"):
        take_back(tmp_path, DAY)
    assert totals.is_symlink()
