"""A run that rewinds by itself can always go back to its last cut, and all of it goes back."""

import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.cuts import most_cuts
from gridlink.config.runfile import load
from gridlink.launch.rewind import branch, rewind
from gridlink.wire import messages as m
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.stories import (
    NORTH,
    SOUTH,
    Pending,
    cause,
    check,
    model,
    pair,
    put,
    read,
    values,
)

MODES = {"together": {}, "replay": {"replay": "rewind"}}
both_modes = pytest.mark.parametrize("mode", MODES)


def run_of(story, mode, air, more="", ocean=None, **input):
    """The ocean takes a checkpoint at each put, unless it is told otherwise."""
    text = 'storage.recover = "together"\n' * (mode == "together")
    ocean = {"checkpoint_every": 10, **MODES.get(mode, {}), **(ocean or {})}
    text += model("ocean", puts=True, **ocean)
    return story(text + model("air", reads={"ocean": input}, **air) + more)


def crash_and_rewind(run, *links):
    for link in links:
        link.abort()
    return admin.rewind(run.folder, None)[0]


def step(ocean, *times, **cells):
    for t in times:
        put(ocean, t, **cells)
        if ocean.checkpoint_due(t + 10):
            ocean.checkpoint(t + 10)


@pytest.mark.parametrize("mode", ["replay", "by hand"])
def test_a_model_that_leads_by_many_cuts_keeps_its_part_filled_means(story, mode):
    mean = {"every": 1000, "reduce": "mean", "lag": 10}
    log = model("log", command="gridlink archive", reads={"air": mean})
    run = run_of(story, mode, {"checkpoint_every": 10, "puts": True}, log, **mean)
    ocean, air, log = map(run.link, ["ocean", "air", "log"])
    step(air, *range(0, 900, 10))
    step(ocean, 0, 10, 20)
    assert crash_and_rewind(run, ocean, air, log) == 30
    step(run.link("air"), *range(30, 1000, 10))
    check(run.link("log").get("air", 1000), 495)


@pytest.fixture
def free_rank(story):
    """The air reads only the south. Only a long mean holds the northern rank back."""
    mean = {"ocean": {"every": 400, "reduce": "mean", "lag": 10}}
    log = model("log", command="gridlink archive", reads=mean)
    run = run_of(story, "together", {"checkpoint_every": 10}, log, {"ranks": 2})

    def join():
        oceans = [run.link("ocean", rank, cells=c) for rank, c in enumerate([SOUTH, NORTH])]
        return *oceans, run.link("air", cells=SOUTH[:1]), run.link("log")

    links = join()
    return run, join, links, Pending(step, links[1], *range(0, 400, 10), cells=NORTH)


def follow(south, air, *times):
    for t in times:
        step(south, t, cells=SOUTH), read(air, t, cells=SOUTH[:1]), air.checkpoint(t + 10)


def test_a_rank_that_no_model_holds_back_waits_for_the_next_cut(free_rank):
    run, join, (south, north, air, log), ahead = free_rank
    assert "has yet to come to the run's next cut" in cause(run, "behind").text
    assert not ahead.done()
    assert max(r.outputs.get("out", 0) for r in run.status().ranks) == 10 * most_cuts(run.spec)
    follow(south, air, 0, 10, 20)
    assert crash_and_rewind(run, south, north, air, log) == 30
    south, north, air, log = join()
    ahead = Pending(step, north, *range(30, 400, 10), cells=NORTH)
    follow(south, air, *range(30, 400, 10))
    ahead.result()
    check(log.get("ocean", 400), 195)


def test_it_waits_for_no_model_that_has_closed_which_then_needs_a_rewind(free_rank):
    run, join, (south, north, air, log), ahead = free_rank
    follow(south, air, 0, 10)
    air.close()
    ahead.result()
    with pytest.raises(gridlink.ReplayMismatch, match="gridlink rewind"):
        run.link("air", cells=SOUTH[:1])
    assert crash_and_rewind(run, south, north, log) == 20
    assert join()[2].restart_time == 20


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("mode", [*MODES, "by hand"])
def test_a_rewind_takes_back_a_detach_that_has_passed_its_own_checkpoint(story, mode, closes):
    run = run_of(story, mode, {"checkpoint_every": 10, "puts": True}, "", {"checkpoint_every": 30})
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 50, 10):
        step(ocean, t), read(air, t), air.checkpoint(t + 10)
    air.detach()
    if closes:
        air.close()
    assert crash_and_rewind(run, ocean, air) == 30
    ocean, air = run.link("ocean"), run.link("air")
    ocean.put("out", 30, {"x": values(3000)})
    check(air.get("ocean", air.restart_time), 3000)


@both_modes
@pytest.mark.parametrize(
    "air", [{"checkpoint_every": 10}, {"command": "gridlink archive"}], ids=str
)
def test_a_finished_reader_reads_the_new_history(story, mode, air):
    run = run_of(story, mode, air | {"detach_on_close": True}, "", {"checkpoint_every": 30})
    ocean = run.link("ocean")
    with run.link("air") as link:
        for t in range(0, 50, 10):
            step(ocean, t), read(link, t)
            if link.checkpoint_due(t + 10):
                link.checkpoint(t + 10)
    assert admin.browse(run.folder, 60).components["air"].detached
    assert crash_and_rewind(run, ocean) == 30
    run.link("ocean").put("out", 30, {"x": values(3000)})
    link = run.link("air")
    check(link.get("ocean", link.next_time("ocean")), 3000)


@both_modes
def test_a_detach_before_the_cut_outlasts_the_rewind(story, mode):
    run = run_of(story, mode, {"checkpoint_every": 10, "puts": True})
    ocean, air = run.link("ocean"), run.link("air")
    step(ocean, 0, 10), read(air, 0), air.detach(), air.checkpoint(10)
    wait_until(lambda: not admin.browse(run.folder, 60).components["air"].is_fed)
    assert crash_and_rewind(run, ocean, air) == 10
    put(ocean := run.link("ocean"), *range(10, 200, 10))
    assert ocean.next_time("out") == 200


@both_modes
def test_no_rank_of_a_crashed_model_goes_on_without_a_rewind(story, mode):
    run = run_of(story, mode, {"checkpoint_every": 10}, "", {"ranks": 2})
    south, north = run.link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    put(south, 0, cells=SOUTH)
    south.abort(), north.abort()
    for rank, cells in (1, NORTH), (0, SOUTH), (1, NORTH):
        with pytest.raises(gridlink.ReplayMismatch, match="gridlink rewind"):
            run.link("ocean", rank, cells=cells)


@pytest.fixture
def detached_long_ago(story):
    def prepare(**input):
        run = run_of(story, "by hand", {"checkpoint_every": 10, "puts": True}, **input)
        with run.link("ocean") as ocean, run.link("air") as air:
            for t in 0, 10, 20:
                step(ocean, t)
                if air.due("ocean", t):
                    air.get("ocean", t)
                if t == 20:
                    air.detach()
                air.checkpoint(t + 10)
            assert not admin.browse(run.folder, 60).components["air"].is_fed
            put(ocean, *range(30, 200, 10))
        run.down()
        return run

    return prepare


@pytest.mark.parametrize("command", ["rewind", "branch"])
@pytest.mark.parametrize("cut", [0, 20])
def test_a_command_takes_back_a_detach_that_a_later_cut_has_passed(detached_long_ago, cut, command):
    run = detached_long_ago()
    if command == "rewind":
        rewind(run.folder, cut)
    else:
        branch(run.folder, child := RunFolder(run.path / "child"), cut)
        run.folder, run.dir = child, child.path
    run.up().link("ocean").put("out", cut, {"x": values(3000)})
    check(run.link("air").get("ocean", cut, timeout=60), 3000)


def test_it_refuses_a_cut_whose_lagged_steps_went_with_the_detach(detached_long_ago):
    with pytest.raises(gridlink.ConfigError, match="has since detached itself"):
        rewind(detached_long_ago(lag=10).folder, 20)


def test_a_put_that_was_read_ahead_keeps_no_detach_from_counting(story):
    air = {"checkpoint_every": 10, "puts": True}
    run = run_of(story, "together", air, every=5, between="linear")
    ocean, air = run.link("ocean"), run.link("air")
    step(ocean, 0, 10), air.get("ocean", 0), air.get("ocean", 5), air.detach(), air.checkpoint(10)
    wait_until(lambda: air.restart_time == 10)
    assert crash_and_rewind(run, ocean, air) == 10
    assert not admin.browse(run.folder, 60).components["air"].is_fed


@pytest.mark.parametrize("last", [0, 10])
def test_a_reader_that_left_without_the_cuts_checkpoint_repeats_what_is_forgotten(story, last):
    run = run_of(story, "together", {"checkpoint_every": 10, "detach_on_close": True})
    ocean = run.link("ocean")
    with run.link("air") as air:
        step(ocean, 0), put(ocean, 10), read(air, *range(0, last + 1, 10))
    cut = 0 if last else 10
    assert crash_and_rewind(run, ocean) == cut
    assert run.link("ocean").restart_time == cut
    assert admin.browse(run.folder, 60).components["air"].detached == (last < cut)


def test_the_loss_of_both_holders_is_no_bar_to_the_rewind_of_an_inexact_model(story):
    every = {"checkpoint_every": 10}
    run = story(pair(every | MODES["replay"], every), brokers=5)
    ocean, air = run.link("ocean", broker="b3"), run.link("air", broker="b1")
    step(ocean, 0), read(air, 0), air.checkpoint(10), put(ocean, 10)
    for name in (holders := run.holders("ocean")):
        run.pause_broker(name)
    run.kill_broker(*holders), run.up()
    wait_until(lambda: admin.browse(run.folder, 60).placements["b3"].lost)
    assert crash_and_rewind(run, ocean, air) == 10
    run.link("ocean", broker="b3").put("out", 10, {"x": values(3000)})
    check(run.link("air", broker="b1").get("ocean", 10), 3000)


def test_a_model_may_give_up_rewinding_at_a_stop_past_the_cut(story):
    every = {"checkpoint_every": 40}
    run = story(pair(every, every | MODES["replay"]))
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 100, 10):
        put(ocean, t), read(air, t)
    ocean.abort(), air.abort(), run.down()
    run.file.write_text(pair(every, every))
    run.spec = load(run.file)
    read(run.up().link("air"), 0, 10)


def test_an_exact_model_restarts_alone_though_the_cuts_have_ended(story):
    mean = {"ocean": {"every": 400, "reduce": "mean"}}
    text = model("ocean", puts=True, checkpoint_every=10)
    text += model("ice", puts=True, checkpoint_every=10, replay="rewind")
    run = story(text + model("log", command="gridlink archive", reads=mean))
    run.link("ice").close(), run.link("log")
    step(ocean := run.link("ocean"), *range(0, 200, 10)), ocean.abort()
    assert admin.browse(run.folder, 60).cuts_have_ended()
    assert run.link("ocean").restart_time == 200


def test_a_detached_reader_that_computes_to_its_jobs_end_has_not_left(story):
    every = {"checkpoint_every": 10}
    run = story('run.end = 10\nstorage.recover = "together"\n' + pair(every, every))
    admin.tell(run.folder, m.Relaunch(1, {"air": [0]}, 7, 1, ["air"]), 60)
    with run.link("air") as air:
        air.detach(), air.checkpoint(10)
    admin.tell(run.folder, m.Exited(1, {"air": [0]}, 7, 2), 60)
    record = admin.browse(run.folder, 60).components["air"]
    assert record.detached and not record.has_left
