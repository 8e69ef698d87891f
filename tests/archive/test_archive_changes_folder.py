"""The archiver's next job has another folder, though one rank was days behind the other."""

import shutil

import pytest

from tests.harness import gridlink_command, results
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import ROOMY, TWO_RANKS
from tests.support.archive.histories import NO_LAND, NORTHERN, means, put_daily
from tests.support.archive.jobs import await_draft
from tests.support.archive.restored_jobs import even_job, without_rank_1
from tests.support.edits.editing import edit, lenient


@pytest.mark.parametrize("has_gone", [False, True])
def test_a_half_written_day_is_written_whole_in_the_new_folder(start_run, tmp_path, has_gone):
    run = even_job(start_run(TWO_RANKS), [0], old := tmp_path / "old")
    without_rank_1(run, range(1, 4), old)
    assert means(old) == [0]
    if has_gone:
        shutil.rmtree(old)
    even_job(run.up(), range(4, 6), tmp_path / "new")
    assert means(tmp_path / "new") == [1, 2, 3, 4, 5]


def test_another_archivers_drafts_are_left_to_it(start_run, tmp_path):
    run = start_run(f"{TWO_RANKS}\n[components.mirror]\nranks = 1\n{ROOMY}")
    mirror = gridlink_command("archive", "--component", "mirror", "--out", tmp_path / "mirror")
    ranks = [run.start(mirror, 0), *(start_archiver(run, rank=rank) for rank in range(2))]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(2))
    results(ranks)
    run.down()
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(2, 5))
    first = start_archiver(run, rank=0)
    await_draft(run.dir / "archive")
    run.start(mirror, 0).result()
    assert means(run.dir / "archive") == [0, 1]
    results([first, start_archiver(run, rank=1)])
    assert means(run.dir / "archive") == means(tmp_path / "mirror") == list(range(5))


def test_a_rank_that_gains_sources_writes_the_days_that_it_had_left_to_another(start_run, tmp_path):
    text = lenient(TWO_RANKS).replace("max_behind", 'fields.x.fill = "none", max_behind')

    def job(run, days, ranks, out):
        options = "--grid", "12x6", "--out", tmp_path / out
        started = [start_archiver(run, *options, rank=rank) for rank in ranks]
        with run.join("ocean", grid=NORTHERN) as ocean:
            put_daily(ocean, days)
        results(started)
        run.down()

    job(run := start_run(text), range(2), [0, 1], "a")
    job(run.up(), range(2, 6), [], "a")
    job(edit(run, text.replace('"none"', '"nearest"')).up(), range(6, 8), [0, 1], "b")
    assert means(tmp_path / "b")[-6:] == [2, 3, 4, 5, 6, 7]
