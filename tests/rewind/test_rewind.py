"""Going back to a cut, in the same folder or in a new one."""

import hashlib

import pytest

import gridlink
from tests.harness import Run, cli
from tests.support.archive.contents import contents
from tests.support.experiment import DAY, HOUR, run_file
from tests.support.rewind.jobs import CHECKPOINTS, advance, job, rewind
from tests.support.stories import INDEX, NORTH, SOUTH, check, model, pair, put, read, values

DAYS = 34


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory):
    run = Run(tmp_path_factory.mktemp("unbroken"), run_file(DAYS))
    job(run)
    found = contents(run.dir)
    assert len(found) == DAYS and "monthly/sea_2030-02.nc" in found
    return found


def blown_up(tmp_path, day=9):
    run = Run(tmp_path, run_file(DAYS))
    (tmp_path / "blow-up").write_text(str(day * DAY + 6 * HOUR))
    job(run, "--restarts", 0, status=1)
    (tmp_path / "blow-up").unlink()
    return run


def test_after_a_blow_up_a_rewind_and_a_fix_the_archive_is_that_of_an_unbroken_run(
    tmp_path, unbroken
):
    run = blown_up(tmp_path)
    refusal = rewind(run, "--to", "6d", status=1)
    cuts = "t=0 (2030-01-29 00:00), t=691200 (2030-02-06 00:00), t=864000 (2030-02-08 00:00)"
    assert cuts in refusal
    said = rewind(run, "--to", "2030-02-06")
    assert "Rewound to t=691200 (2030-02-06 00:00)" in said
    assert 'archiver gets "sea" again from t=691200' in said
    job(run)
    assert contents(run.dir) == unbroken
    assert (run.dir / "archive/rewound/sea_2030-02-06.nc").exists()


def test_a_cut_outlives_a_change_of_ranks_before_and_after_the_rewind(tmp_path, unbroken):
    rewind(run := blown_up(tmp_path))
    run.file.write_text(run_file(DAYS, ranks=3, archiver=3))
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    run.down()
    rewind(run, "--to", "8d")
    run.file.write_text(run_file(DAYS, ranks=1, archiver=3))
    job(run)
    assert contents(run.dir) == unbroken


def digests(folder):
    found = (file for file in folder.rglob("*") if file.is_file())
    return {file: hashlib.sha256(file.read_bytes()).digest() for file in found}


def test_a_branch_goes_on_from_the_cut_and_leaves_its_parent_unchanged(tmp_path, unbroken):
    run, child = blown_up(tmp_path), tmp_path / "child"
    before = digests(run.dir)
    assert cli("branch", child, "--dir", run.dir, "--to", "8d").returncode == 0
    job(run, folder=child)
    assert digests(run.dir) == before
    assert (child / "token").read_text() != run.folder.token()
    later = {name: content for name, content in unbroken.items() if name >= "sea_2030-02-05"}
    assert contents(child) == later
    again = cli("branch", child, "--dir", run.dir)
    assert again.returncode == 1 and "exists already" in again.stderr


@pytest.mark.parametrize("stop", ["down", "power cut"])
@pytest.mark.parametrize("air", [{}, CHECKPOINTS], ids=["plain", "checkpoints"])
def test_a_mean_that_spans_the_cut_has_the_old_puts_before_it_and_the_new_ones_after(
    story, air, stop
):
    run = story(pair(CHECKPOINTS, air, every=60, reduce="mean", lag=10))
    advance(run.link("ocean"), run.link("air"), range(0, 150, 10))
    run.down() if stop == "down" else run.kill_broker(*run.broker_processes())
    rewind(run, "--to", 80)
    run.up()
    ocean, reader = run.link("ocean"), run.link("air")
    assert (ocean.restart_time, ocean.next_time("out")) == (80, 80)
    if stop == "power cut" and reader.next_time("ocean") == 60:  # Its cursor was only in memory.
        check(reader.get("ocean", 60), 25)
    assert reader.next_time("ocean") == 120
    for t in range(80, 120, 10):
        ocean.put("out", t, {"x": values(t + 600)})
    check(reader.get("ocean", 120), 85 + 400)


def test_a_lag_longer_than_the_checkpoints_interval_keeps_its_steps_for_the_cut(story):
    run = story(pair(CHECKPOINTS, CHECKPOINTS, lag=100, max_behind=20))
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 300, 10):
        if t % 40 == 0:
            ocean.checkpoint(t)
        put(ocean, t)
        if t == 0:
            air.checkpoint(80)
        air.get("ocean", t + 100)
        if (t + 110) % 40 == 0:
            air.checkpoint(t + 110)
    run.down()
    rewind(run, "--to", 240)
    air = run.up().link("air")
    for t in range(240, 340, 10):
        check(air.get("ocean", t), t - 100)
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 340, timeout=0.5)


def test_a_consumer_that_is_behind_the_cut_stays_where_it_is(story):
    run = story(pair(CHECKPOINTS, {"ranks": 2}, max_behind=10))
    ocean = run.link("ocean")
    south, north = run.link("air", 0, cells=SOUTH), run.link("air", 1, cells=NORTH)
    put(ocean, 0, 10, 20, 30)
    ocean.checkpoint(40)
    put(ocean, 40, 50)
    read(south, 0, 10, cells=SOUTH)
    read(north, *range(0, 60, 10), cells=NORTH)
    south.close(), north.close(), run.down()
    rewind(run)
    run.up()
    south, north = run.link("air", 0, cells=SOUTH), run.link("air", 1, cells=NORTH)
    assert (south.next_time("ocean"), north.next_time("ocean")) == (20, 40)
    run.link("ocean").put("out", 40, {"x": values(7)})
    read(south, 20, 30, cells=SOUTH)
    check(north.get("ocean", 40), 7, NORTH)


def test_a_producer_without_checkpoints_lets_the_run_go_back_only_to_its_beginning(story):
    run = story(model("ocean", puts=True) + model("air", reads={"ocean": {}}, **CHECKPOINTS))
    advance(run.link("ocean"), run.link("air"), range(0, 60, 10))
    run.down()
    assert "ocean has outputs but no checkpoint_every" in rewind(run, status=1)
    rewind(run, "--to", 0)
    ocean, air = run.up().link("ocean"), run.link("air")
    assert (ocean.next_time("out"), air.restart_time) == (0, 0)
    ocean.put("out", 0, {"x": values(5, INDEX)})
    check(air.get("ocean", 0), 5)
