"""Cuts do not wait for a reader that has detached, so it may restart from before the last."""

import pytest

import gridlink
from tests.harness import cli
from tests.support.stories import NORTH, SOUTH, model, put, read


def logged(ranks):
    return (
        'storage.recover = "together"\n'
        + model("ocean", puts=True, checkpoint_every=10)
        + model("log", ranks, reads={"ocean": {}}, checkpoint_every=10)
    )


def next_job(run, rewinds):
    run.down()
    if rewinds:
        assert "Rewound to t=30" in cli("rewind", "--dir", run.dir).stdout
    return run.up()


@pytest.mark.parametrize("rewinds", [True, False])
def test_ranks_at_different_checkpoints_go_on_from_the_earlier(story, rewinds):
    run = story(logged(2))

    def ranks():
        return run.link("log", rank=0, cells=SOUTH), run.link("log", rank=1, cells=NORTH)

    ocean, (fast, slow) = run.link("ocean"), ranks()
    fast.detach(), slow.detach()
    slow.checkpoint(10), fast.checkpoint(10), fast.checkpoint(20)
    for t in 0, 10, 20:
        put(ocean, t), ocean.checkpoint(t + 10)
    ocean.close(), fast.close(), slow.close()
    next_job(run, rewinds)
    fast, slow = ranks()
    assert (fast.restart_time, slow.restart_time) == (10, 10)
    fast.checkpoint(20), slow.checkpoint(20)
    assert slow.restart_time == 20


@pytest.mark.parametrize("rewinds", [True, False])
def test_one_that_had_read_past_its_checkpoint_joins_and_is_still_detached(story, rewinds):
    run = story(logged(1))
    with run.link("ocean") as ocean:
        with run.link("log") as log:
            put(ocean, 0), ocean.checkpoint(10), put(ocean, 10)
            read(log, 0), log.checkpoint(10), read(log, 10), log.detach()
        ocean.checkpoint(20), put(ocean, 20), ocean.checkpoint(30)
    log = next_job(run, rewinds).link("log")
    assert log.restart_time == 10
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(log, 10)


def test_a_time_whose_checkpoint_it_has_forgotten_is_no_cut_again(story):
    run = story("storage.keep_checkpoints = 2\n" + logged(1))
    with run.link("ocean") as ocean, run.link("log") as log:
        for t in 0, 10, 20:
            put(ocean, t), ocean.checkpoint(t + 10)
        read(log, 0), log.checkpoint(10), read(log, 10), log.detach()
        log.checkpoint(20), log.checkpoint(30)
    run.down()
    cli("rewind", "--dir", run.dir, "--to", "20")
    assert gridlink.RunHandle(run.up().dir).cuts() == [20]


def test_a_time_whose_checkpoint_it_left_out_is_no_cut(story):
    run = story("storage.keep_checkpoints = 3\n" + logged(1))
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0), ocean.checkpoint(10), put(ocean, 10)
        read(log, 0, 10), log.detach(), log.checkpoint(20)
    assert gridlink.RunHandle(run.dir).cuts() == []


def test_one_that_is_past_the_cut_still_needs_a_rewind(story):
    run = story(logged(1))
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0), ocean.checkpoint(10), put(ocean, 10)
        read(log, 0), log.checkpoint(10), read(log, 10), log.detach(), log.checkpoint(20)
    with pytest.raises(gridlink.ReplayMismatch, match="past the last cut, at t=10"):
        run.link("log")


def leave_past_the_checkpoint(run):
    """Gives the producer, at 30. The log's checkpoint is at 10, and its last read at 20."""
    ocean = run.link("ocean")
    fast, slow = run.link("log", rank=0, cells=SOUTH), run.link("log", rank=1, cells=NORTH)
    slow.detach(), slow.checkpoint(10), slow.close()
    for t in 0, 10, 20:
        put(ocean, t), read(fast, t, cells=SOUTH)
        if t < 20:
            ocean.checkpoint(t + 10), fast.checkpoint(t + 10)
    fast.detach(), fast.close()
    return ocean


def test_a_rewind_goes_back_to_where_it_can_repeat_the_reads_that_are_forgotten(story):
    leave_past_the_checkpoint(run := story(logged(2))).close()
    run.down()
    assert "Rewound to t=10" in cli("rewind", "--dir", run.dir).stdout
    ocean = run.up().link("ocean")
    fast, _ = run.link("log", rank=0, cells=SOUTH), run.link("log", rank=1, cells=NORTH)
    put(ocean, 10), read(fast, 10, cells=SOUTH)


def test_cuts_go_on_after_its_last_read_and_those_before_do_not_come_back(story):
    run = story("storage.keep_checkpoints = 3\n" + logged(2))
    leave_past_the_checkpoint(run).checkpoint(30)
    assert gridlink.RunHandle(run.dir).cuts() == [10, 30]
