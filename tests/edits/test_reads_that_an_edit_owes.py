"""A read that a consumer may not be done with outlives an edit. A finished one is over."""

import pytest

import gridlink
from gridlink import ConfigError, UsageError
from gridlink.launch import local
from gridlink.launch.rewind import rewind
from tests.support.edits import retiming
from tests.support.edits.initial_file import initial_file
from tests.support.edits.kept_reads import stop_when
from tests.support.edits.owed_reads import edit, put_until, text
from tests.support.stories import INDEX, NORTH, SOUTH, check, globe, model, put, read


def puts_in_reads(air, last):
    """The put of each read up to that of the `last`, and whether it is marked as repeated."""
    found = []
    while not found or found[-1][0] < last:
        frame = air.get("ocean", air.next_time("ocean"))
        check(frame, frame.window[1])
        found.append((frame.window[1], frame.repeated))
    return found


@pytest.mark.parametrize("edits", [{"period": 5}, {"lag": 20}, {"lag": 0}], ids=str)
def test_the_read_on_which_a_consumer_died_comes_again_under_other_times(story, edits):
    put_until(run := story(text(lag=10)), 60)
    puts_in_reads(air := run.link("air"), 30)
    air.abort()
    edit(run, text(**{"lag": 10} | edits))
    put_until(run, 120)
    assert puts_in_reads(run.link("air"), 60) == [(30, True), (40, False), (50, False), (60, False)]


def test_once_that_read_is_finished_no_rewind_brings_it_back(story):
    put_until(run := story(text(lag=10)), 60)
    puts_in_reads(air := run.link("air"), 50)
    air.abort()
    edit(run, text())
    put_until(run, 120)
    with run.link("air") as air:
        assert puts_in_reads(air, 60) == [(50, True), (60, False)]
    run.down()
    rewind(run.folder, 60)
    put_until(run.up(), 120)
    assert puts_in_reads(run.link("air"), 60) == [(60, False)]


def test_no_later_put_is_added_to_a_sum_that_may_have_been_got(story):
    put_until(run := story(text(reduce="sum", every=60, lag=10)), 60)
    (air := run.link("air")).get("ocean", 60)
    air.abort()
    with pytest.raises(ConfigError, match="First let a job end with that read"):
        edit(run, text(reduce="sum", every=120, lag=10))
    edit(run, text(reduce="sum", every=60, lag=10))
    with run.link("air") as air:
        air.get("ocean", 60)
    edit(run, text(reduce="sum", every=120, lag=10))
    put_until(run, 120)
    assert run.link("air").get("ocean", 120).window == (60, 110)


def test_that_read_outlives_a_rewind_to_an_edit(story):
    put_until(run := story(text()), 60)
    with run.link("air") as air:
        read(air, 0, 10)
    edit(run, text(delivery="bundled"))
    put_until(run, 120)
    read(air := run.link("air"), 20, 30)
    air.abort(), run.down()
    rewind(run.folder, 60)
    put_until(run.up(), 120)
    check(frame := (air := run.link("air")).get("ocean", 30), 30)
    assert frame.repeated
    assert puts_in_reads(air, 50) == [(40, False), (50, False)]


@pytest.mark.parametrize("edits", [{"delivery": "bundled"}, {"lag": 30}, {"period": 5}], ids=str)
def test_an_edit_that_is_undone_gives_no_finished_read_again(story, edits):
    put_until(run := story(text(lag=20)), 60)
    with run.link("air") as air:
        puts_in_reads(air, 20)
    edit(run, text(**{"lag": 20} | edits))
    put_until(run, 120)
    with run.link("air") as air:
        puts_in_reads(air, 90)
    run.down()
    rewind(run.folder, 60), rewind(run.folder, 60)
    edit(run, text(lag=20))
    put_until(run, 120)
    assert puts_in_reads(run.link("air"), 70) == [(60, False), (70, False)]


def test_the_initial_file_answers_no_read_in_mid_run(story, tmp_path, monkeypatch):
    input = {"lag": 20, "initial": str(initial_file(tmp_path, [-99]))}
    run = story(text(**input))
    for end in 60, 120:
        put_until(run, end)
        monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "recording"))
        with run.link("air", grid=globe(2, 2)) as air:
            monkeypatch.delenv("GRIDLINK_RECORD")
            while (t := air.next_time("ocean")) < end + 20:
                assert (air.get("ocean", t)["x"] == -99).all() == (t < 20)
        if end == 60:
            edit(run, text(5, **input))
    rewind(run.folder, 60)
    air = run.link("air", grid=globe(2, 2))
    assert air.next_time("ocean") == 80
    assert not air.due("ocean", 70)
    with pytest.raises(UsageError):
        air.get("ocean", 70)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "recording"))
    with gridlink.join("air", rank=0, grid=globe(2, 2)) as replay:
        assert all(replay.due("ocean", t) for t in range(0, 80, 10))
        assert (replay.get("ocean", 70)["x"] > 50).all()


def test_a_saved_mean_that_no_new_put_ends_must_be_whole_new_periods_too(story):
    def mean(period, every):
        reads = {"in": {"reduce": "mean", "every": every, "lag": period}}
        return retiming.text(period, reads, cuts=300)

    retiming.job(run := story(mean(10, 90)), 300)
    with pytest.raises(ConfigError, match="holds 30 s, which would count as 20 s"):
        edit(run, mean(20, 100))


def test_a_detached_rank_stands_in_the_way_of_no_edit(story):
    models = model("ocean", 2, puts=True)
    models += model("air", 2, reads={"ocean": {"every": 40, "reduce": "mean"}})
    run, halves = story(models), [*enumerate((SOUTH, NORTH))]
    oceans, airs = ([run.link(n, r, cells=own) for r, own in halves] for n in ("ocean", "air"))
    airs[1].detach()
    for t in range(0, 110, 10):
        for rank, cells in halves:
            put(oceans[rank], t, cells=cells)
        if airs[0].due("ocean", t):
            airs[0].get("ocean", t)
    for link in *oceans, airs[0]:
        link.close()
    stop_when(run, "ocean", lambda south, north: north.floor > 80)
    edit(run, models + model("other", reads={"ocean": {}}))
    for rank, cells in halves:
        put(run.link("ocean", rank, cells=cells), 110, 120, cells=cells)
    with pytest.raises(ConfigError, match="kept only for their own cells"):
        run.link("air", cells=NORTH)
    for rank, cells in halves:
        run.link("air", rank, cells=cells).close()
    run.down()
    with pytest.raises(ConfigError, match="cannot change its ranks or cells"):
        local.up(run.spec, run.folder, redecompose=True)
    for rank, cells in halves:
        run.up().link("ocean", rank, cells=cells)
    check(run.link("air", cells=SOUTH).get("ocean", 120), 105, SOUTH)


def test_a_detach_before_the_cut_outlives_a_rewind_to_an_edit(story):
    def airs():
        return [run.link("air", rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH))]

    put_until(run := story(text(ranks=2)), 60)
    airs()
    edit(run, text(ranks=2, delivery="bundled"))
    put_until(run, 120)
    airs()[1].detach()
    run.down()
    rewind(run.folder, 60)
    run.up()
    ocean, air = run.link("ocean"), airs()[0]
    read(air, *range(0, 60, 10), cells=SOUTH)
    for t in range(60, 400, 10):
        put(ocean, t)
        read(air, t, cells=SOUTH)


@pytest.mark.parametrize("every, window", [(80, (60, 70)), (60, (60, 110))])
def test_a_sum_that_was_read_under_other_times_counts_once_after_a_rewind(story, every, window):
    def sums(every):
        return text(reduce="sum", every=every, lag=10)

    put_until(run := story(sums(80)), 60)
    run.link("air").close()
    edit(run, sums(60))
    put_until(run, 120)
    with run.link("air") as air:
        assert air.get("ocean", 60).window == (0, 50)
    run.down()
    rewind(run.folder, 60)
    edit(run, sums(every))
    put_until(run, 120)
    frame = (air := run.link("air")).get("ocean", air.next_time("ocean"))
    assert frame.window == window
    assert frame["x"][0, 0] == pytest.approx(sum(range(window[0], window[1] + 1, 10)))


@pytest.mark.parametrize("oceans", [1, 2])
def test_readers_that_stopped_apart_each_go_on_from_their_own_read(story, oceans):
    def models(**input):
        reads = {"ocean": {"max_behind": 30, **input}}
        return model("ocean", oceans, puts=True, checkpoint_every=60) + model("air", 2, reads=reads)

    def put_all(end):
        for rank, cells in enumerate(INDEX.reshape(oceans, -1)):
            with run.link("ocean", rank, cells=cells) as ocean:
                put(ocean, *range(ocean.restart_time, end, 10), cells=cells)
                ocean.checkpoint(end)

    run, halves = story(models()), [(0, SOUTH, 50), (1, NORTH, 20)]
    put_all(60)
    airs = [run.link("air", rank, cells=cells) for rank, cells, _ in halves]
    for rank, cells, unread in halves:
        read(airs[rank], *range(0, unread, 10), cells=cells)
        airs[rank].close()
    run.down()
    rewind(run.folder, 60)
    with pytest.raises(ConfigError, match="a rewind helps only if"):
        edit(run, models(normalize="cell"))
    edit(run, models() + model("other", reads={"ocean": {"max_behind": 30}}))
    put_all(120)
    with pytest.raises(ConfigError, match="stopped at different reads"):
        run.link("air", 1, cells=SOUTH)
    airs = [run.link("air", rank, cells=cells) for rank, cells, _ in halves]
    for rank, cells, unread in halves:
        assert airs[rank].next_time("ocean") == unread
        for t in range(unread, 120, 10):
            check(frame := airs[rank].get("ocean", t), t, cells)
            assert not frame.repeated


def test_a_job_that_a_consumer_never_joined_leaves_its_last_read_finished(story):
    put_until(run := story(text(reduce="sum", every=60, lag=10)), 60)
    with run.link("air") as air:
        air.get("ocean", 60)
    run.down()
    rewind(run.folder, 60)
    run.up()
    edit(run, text(reduce="sum", every=60, lag=10, budget="x"))
    put_until(run, 120)
    assert run.link("air").next_time("ocean") == 120
