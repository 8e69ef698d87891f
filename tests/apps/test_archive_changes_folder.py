"""The archiver's next job has another folder, though one rank was days behind the other."""

import shutil

from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_histories import NO_LAND, NORTHERN, means, put_daily
from tests.apps.test_what_an_edit_inherits import ROOMY, TWO_RANKS, half_written
from tests.harness import gridlink_command, results
from tests.runs.test_edits import edit


def next_job(run, out):
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(4, 6))
    return ranks


def test_the_days_are_finished_in_the_old_folder(start_run, tmp_path):
    run = half_written(start_run, TWO_RANKS, 1).up()
    results(next_job(run, tmp_path / "new"))
    assert means(run.dir / "archive") == [0, 1, 2, 3]
    assert means(tmp_path / "new")[-2:] == [4, 5]


def test_it_fails_and_names_a_day_if_the_old_folder_has_gone(start_run, tmp_path):
    run = half_written(start_run, TWO_RANKS, 1).up()
    shutil.rmtree(run.dir / "archive")
    ranks = next_job(run, tmp_path / "new")
    assert 1 in [rank.wait() for rank in ranks]
    assert any("1980-01-02.nc cannot be finished" in rank.output for rank in ranks)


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
    start_archiver(run, rank=0).result()
    run.start(mirror, 0).result()
    assert means(run.dir / "archive") == [0, 1]
    start_archiver(run, rank=1).result()
    assert means(run.dir / "archive") == means(tmp_path / "mirror") == list(range(5))


def test_a_rank_that_gains_sources_writes_the_days_that_it_had_left_to_another(start_run, tmp_path):
    text = TWO_RANKS.replace("max_behind", 'fields.x.fill = "none", max_behind')

    def job(run, days, ranks, out):
        options = "--grid", "12x6", "--out", tmp_path / out
        started = [start_archiver(run, *options, rank=rank) for rank in ranks]
        with run.join("ocean", grid=NORTHERN) as ocean:
            put_daily(ocean, days)
        results(started)
        run.down()

    job(run := start_run(text), range(2), [0, 1], "a")
    job(run.up(), range(2, 6), [0], "a")
    job(edit(run, text.replace('"none"', '"nearest"')).up(), range(6, 8), [0, 1], "b")
    assert means(tmp_path / "b")[-6:] == [2, 3, 4, 5, 6, 7]
