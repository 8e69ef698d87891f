"""What a job leaves behind is not mistaken for something else after an edit or a rewind."""

import os
import shutil

import numpy as np
import pytest
import xarray

from gridlink import ConfigError
from tests.harness import results, wait_until
from tests.support.archive import by_hand
from tests.support.archive.adoption import adopted
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import COASTAL, ROOMY, TWO_RANKS, edit
from tests.support.archive.histories import (
    DAILY,
    NO_LAND,
    NORTHERN,
    SEA,
    daily_job,
    means,
    put_daily,
    rewind,
)
from tests.support.archive.ocean import DAY
from tests.support.edits.editing import lenient
from tests.support.stories import GRID
from tests.support.upgrade.half_written import half_written

LAGGED = 'checkpoint_every = "2d"\ninputs.sea = {{ from = "ocean.surface", lag = "1d"{} }}'


def test_a_model_that_takes_over_from_an_archiver_gets_its_own_units(start_run):
    by_hand.job(run := start_run(by_hand.text(2), up=False), by_hand.text(2))
    by_hand.job(run, by_hand.text(4), archived=False)
    edit(run, by_hand.text(6, more=', fields.x.units = "degC"') + 'command = "python model.py"')
    with run.up().join("ocean", grid=GRID), run.join("archiver", grid=GRID) as model:
        np.testing.assert_allclose(model.get("sea", 2)["x"], 6.85)


def test_a_new_command_does_not_let_an_edit_drop_what_an_archiver_has_yet_to_write(start_run):
    by_hand.job(run := start_run(by_hand.text(2), up=False), by_hand.text(2))
    by_hand.job(run, by_hand.text(4), archived=False)
    edit(run, by_hand.text(6).replace(', y = "K"', "") + 'command = "sh archive.sh"')
    with pytest.raises(ConfigError, match="would lose saved steps"):
        run.up()


def test_a_recorded_model_repeats_no_read_on_other_cells(start_run, tmp_path, monkeypatch):
    text = DAILY.format(ranks=1, archiver=ROOMY)
    run = start_run(text)
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, range(3))
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "recording"))
    model = run.join("archiver", grid=NORTHERN)
    for day in range(2):
        model.get("sea", day * DAY)
    wait_until(lambda: any(rank.inputs.get("sea") == 2 * DAY for rank in run.status().ranks))
    run.down()
    model.abort()
    edit(run, lenient(text).replace("archiver]\nranks = 1", "archiver]\nranks = 2"))
    run.up()
    links = [run.join("archiver", r, grid=NORTHERN, cells=NORTHERN.index[:, r::2]) for r in (0, 1)]
    assert [link.next_time("sea") for link in links] == [2 * DAY] * 2
    for link in links:
        link.abort()


def job(run, days, grid=NO_LAND):
    ranks = [start_archiver(run, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=grid) as ocean:
        put_daily(ocean, days)
    results(ranks)


GRIDS = {"sea": NO_LAND, "coast": COASTAL, "land": NORTHERN}


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize("behind", [0, 1])
def test_drafts_of_a_release_that_kept_no_headers_are_finished_before_an_edit(
    start_run, behind, grid
):
    run = half_written(start_run, TWO_RANKS, f"{grid}{behind}")
    (header,) = run.dir.glob("archive/.gridlink/*/*.header")
    header.unlink()
    edit(run, TWO_RANKS.replace('["x"]', '{ x.long_name = "A label that needs more room" }'))
    with pytest.raises(ConfigError, match="rewind, or finish the job"):
        run.up()
    edit(run, TWO_RANKS)
    job(run.up(), range(4, 6), GRIDS[grid])
    assert means(run.dir / "archive") == list(range(6))


def test_they_are_finished_though_no_file_has_their_header(start_run):
    run = half_written(start_run, TWO_RANKS, "sea0")
    for file in [*run.dir.glob("archive/.gridlink/*/*.header"), *run.dir.glob("archive/*.nc")]:
        file.unlink()
    job(run.up(), range(4, 6))
    assert means(run.dir / "archive")[-5:] == list(range(1, 6))


def test_a_stored_day_that_cannot_be_finished_is_never_passed_over(start_run):
    run = half_written(start_run, TWO_RANKS, "sea1")
    (mark,) = run.dir.glob("archive/.gridlink/*/steps/sea_1980-01-02.nc.draft/*.written")
    mark.unlink()
    ranks = [start_archiver(run.up(), rank=rank) for rank in range(2)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, [4])
    assert ranks[0].wait() == 1 and "1980-01-02.nc cannot be finished" in ranks[0].output
    run.down()
    ranks[1].wait()
    shutil.rmtree(mark.parent)
    job(run.up(), [5])
    assert means(run.dir / "archive") == [0, 2, 3, 4, 5]


@pytest.mark.parametrize(
    "grid, behind, written",
    [("sea", 0, [0]), ("coast", 0, [0]), ("land", 1, [0]), ("land", 0, [0, 1, 2, 3])],
    ids=["sea", "coast", "land is ahead", "no file waits for land"],
)
def test_an_archiver_that_returns_passes_over_the_drafts_it_left(start_run, grid, behind, written):
    other = '\n[components.other]\nranks = 1\ninputs.sea = { from = "ocean.surface", every = "9d" }'
    run, grid = half_written(start_run, TWO_RANKS, f"{grid}{behind}"), GRIDS[grid]
    edit(run, lenient(TWO_RANKS).partition("[components.archiver]")[0] + other)
    with run.up().join("ocean", grid=grid) as ocean:
        put_daily(ocean, range(4, 6))
    run.down()
    edit(run, lenient(TWO_RANKS) + other)
    job(run.up(), range(6, 8), grid)
    assert means(run.dir / "archive") == [*written, 6, 7]


def test_the_read_at_a_cut_has_both_files_if_an_edit_changes_its_values(start_run):
    def text(more=""):
        return DAILY.format(ranks=1, archiver=LAGGED.format(more))

    run, coarse = start_run(text()), ("--grid", "4x3")
    daily_job(run, range(4), *coarse).result()
    rewind(run, "2d")
    edit(run, text(', normalize = "cell"'))
    daily_job(run, range(2, 5), *coarse).result()
    found = means(run.dir / "archive")
    assert found[:2] == pytest.approx([0, 0.75])
    assert means(run.dir / "archive/rewound") == pytest.approx([1, 2, 3])
    assert len(found) == 5


@pytest.mark.parametrize("loss", [0, 0.25])
def test_a_file_that_was_compressed_is_not_taken_for_another_runs(start_run, tmp_path, loss):
    run, out = start_run(DAILY.format(ranks=1, archiver=SEA)), tmp_path / "out"
    daily_job(run, range(2), "--out", out).result()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    daily_job(run, range(2, 4), "--out", out, value=loss).result()
    for file in list(out.glob("*.nc")):
        small = file.with_suffix(".small")
        data = xarray.load_dataset(file, decode_cf=False)
        data.x.values = data.x.values.round()
        data.to_netcdf(small, encoding={"x": {"zlib": True}})
        os.replace(small, file)
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    daily_job(adopted(run, out), range(2, 5), "--out", out, value=loss).result()
    assert means(out) == [0, 1, 2 + loss, 3 + loss, 4 + loss]
    assert means(out / "rewound") == [2, 3]
