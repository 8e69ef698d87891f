"""Only a detach ends a component's subscription."""

import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import load
from gridlink.wire import messages as m
from tests.harness import PATIENCE
from tests.support.restart.detaching import detached
from tests.support.stories import (
    NORTH,
    SOUTH,
    Pending,
    check,
    exchange,
    model,
    pair,
    put,
    read,
    table,
)

MANY = range(10, 300, 10)
BY_KEY = pair(air={"detach_on_close": True})


@pytest.mark.parametrize("every", [0, 20], ids=["at once", "from its next checkpoint"])
def test_a_rank_that_detaches_holds_nobody_and_goes_on_putting(story, every):
    keys = {"checkpoint_every": every} if every else {}
    run = story(pair(air={"puts": True, **keys}) + model("ice", reads={"air": {}}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), put(ocean, 10)
    air.detach(), air.detach()
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(air, 10)
    put(air, 0, 10)
    if every:
        air.checkpoint(every)
    Pending(put, ocean, *MANY[1:]).result()
    air.close()
    read(run.link("ice"), 0, 10, input="air")


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_its_other_ranks_lose_nothing_in_this_job_or_the_next(story, delivery):
    run = story(pair(air={"ranks": 2}, delivery=delivery))
    ocean, south = run.link("ocean"), run.link("air", 0, cells=SOUTH, broker="b1")
    north = run.link("air", 1, cells=NORTH, broker="b1")
    put(ocean, 0), read(south, 0, cells=SOUTH), south.detach()
    putting = Pending(put, ocean, *MANY).still_waits()
    read(north, 0, *MANY, cells=NORTH), putting.result()
    run.down()
    south = run.up().link("air", 0, cells=SOUTH)
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(south, south.next_time("ocean"), cells=SOUTH)
    putting = Pending(put, run.link("ocean"), *(later := range(300, 600, 10)))
    read(north := run.link("air", 1, cells=NORTH), *later, cells=NORTH), putting.result()
    assert not detached(run)
    north.detach()
    assert detached(run) == ["air"]


def test_a_model_that_has_detached_may_ask_for_next_time_after_a_crash(story):
    run = story(pair(air={"puts": True}))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10), read(air, 0, 10), air.detach(), air.abort()
    (air := run.link("air")).next_time("ocean"), put(air, 0)
    assert air.next_time("out") == 10


def test_the_key_may_be_added_between_jobs_and_makes_a_close_a_detach(story):
    run = story(pair())
    with run.link("air") as air:
        exchange(run.link("ocean"), air, 0)
    assert not detached(run)
    run.down()
    text = run.file.read_text()
    run.file.write_text(
        text.replace("[components.air]", "[components.air]\ndetach_on_close = true")
    )
    run.spec = load(run.file)
    run.up().link("air").close()
    assert detached(run) == ["air"]
    Pending(put, run.link("ocean"), *MANY).result()


def test_the_key_spares_the_reads_of_a_rank_that_crashes_or_is_being_restarted(story):
    run = story(BY_KEY)
    air = run.link("air")
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            air.close()
    air = run.link("air")
    admin.tell(run.folder, m.Relaunch(1, {"air": [0]}, 7, 1), PATIENCE)
    air.close()
    exchange(run.link("ocean"), run.link("air"), 0, 10)


def test_the_key_spares_those_of_a_rank_that_closes_after_a_call_has_failed(story):
    """As a program in C or Fortran does, which has no exception on its way."""
    run = story(table("timeouts", lost=6) + BY_KEY)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), ocean.abort()
    with pytest.raises(gridlink.PeerLost):
        read(air, 10)
    air.close()
    exchange(run.link("ocean"), run.link("air"), 10, 20)


def test_the_reads_that_a_restart_repeats_are_kept_until_the_next_checkpoint(story):
    run = story(pair(air={"checkpoint_every": 40}, max_behind=1))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10), air.detach()
    Pending(put, ocean, *range(20, 100, 10)).result()
    air.abort()
    read(air := run.link("air"), 0, 10)
    air.detach(), air.checkpoint(40)
    assert detached(run) == ["air"]


def test_or_until_every_rank_has_closed(story):
    run = story(pair(air={"ranks": 2, "checkpoint_every": 40, "detach_on_close": True}))

    def read_from_the_checkpoint():
        ranks = [run.link("air", rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH))]
        read(ranks[0], 0, 10, cells=SOUTH), read(ranks[1], 0, 10, cells=NORTH)
        return ranks

    put(run.link("ocean"), 0, 10)
    south, north = read_from_the_checkpoint()
    south.close(), north.abort()
    south, north = read_from_the_checkpoint()
    north.close()
    assert not detached(run)
    south.close()
    assert detached(run) == ["air"]


def ended_between_checkpoints(story, **input):
    """The air has read to t=60 from its checkpoint at t=40, and the ocean has gone far on."""
    keys = {"checkpoint_every": 40}
    run = story(pair(keys, keys | {"detach_on_close": True}, **input))
    ocean = run.link("ocean")
    with run.link("air") as air:
        for t in range(0, 70, 10):
            if t == 40:
                ocean.checkpoint(t), air.checkpoint(t)
            put(ocean, t)
            if air.due("ocean", t):
                air.get("ocean", t)
    Pending(put, ocean, *range(70, 600, 10)).result()
    return run


@pytest.mark.parametrize("when", ["at once", "in the next job", "after an edit"])
@pytest.mark.parametrize(
    "input, age",
    [({}, 0), ({"delivery": "direct", "lag": 10}, 10), ({"every": 30, "reduce": "mean"}, 10)],
)
def test_a_model_that_crashes_after_its_detaching_close_can_restart(story, when, input, age):
    run = ended_between_checkpoints(story, **input)
    if when != "at once":
        run.down()
        if when == "after an edit":
            put(ocean := run.up().link("ocean"), *range(40, 600, 10))
            ocean.checkpoint(600), run.down()
            land = model("land", reads={"ocean": {"every": 900}})
            run.file.write_text(run.file.read_text() + land)
            run.spec = load(run.file)
        ocean = run.up().link("ocean")
        Pending(put, ocean, *range(ocean.restart_time, 900, 10)).result()
    air, every = run.link("air"), input.get("every", 10)
    assert air.restart_time == 40
    for t in range(40 + -40 % every, 70, every):
        check(air.get("ocean", t, timeout=PATIENCE), t - age)
    with pytest.raises(gridlink.StepReleased, match="detached"):
        for t in range(60 + every, 300, every):
            check(air.get("ocean", t, timeout=PATIENCE), t - age)


@pytest.mark.parametrize("by", ["its next checkpoint", "the command"])
def test_those_reads_are_freed_by(story, by):
    run = ended_between_checkpoints(story)
    assert run.status().inputs
    if by == "the command":
        admin.detach(run.folder, "air")
    else:
        read(air := run.link("air"), 40, 50, 60), air.detach(), air.checkpoint(80)
    assert not run.status().inputs


def test_a_rewind_to_its_checkpoint_takes_that_detach_back(story):
    run = ended_between_checkpoints(story, every=30, reduce="mean", lag=30)
    admin.rewind(run.folder, 40)
    put(run.link("ocean"), *range(40, 100, 10))
    air = run.link("air")
    for t in (60, 90, 120):
        check(air.get("ocean", t, timeout=PATIENCE), t - 40)


def test_where_all_recover_together_the_cuts_wait_for_a_supervised_reader_to_exit(story):
    every = {"checkpoint_every": 20}
    keys = every | {"detach_on_close": True, "command": "air"}
    run = story(table("storage", recover="together") + pair(every, keys))
    admin.tell(run.folder, m.Relaunch(1, {"air": [0]}, 7, 1, ["air"]), PATIENCE)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), air.close(), put(ocean, 10), ocean.checkpoint(20)
    assert admin.rewind(run.folder, None)[0] == 0
    admin.tell(run.folder, m.Relaunch(1, {"air": [0]}, 7, 2, ["air"]), PATIENCE)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), air.close(), put(ocean, 10), ocean.checkpoint(20)
    admin.tell(run.folder, m.Exited(1, {"air": [0]}, 7, 3), PATIENCE)
    assert admin.rewind(run.folder, None)[0] == 20 and detached(run) == ["air"]


def test_where_all_recover_together_they_are_kept_until_the_next_cut(story):
    every = {"checkpoint_every": 20}
    run = story(table("storage", recover="together") + pair(every, every | {"puts": True}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10), air.detach(), air.checkpoint(20)
    assert admin.browse(run.folder, PATIENCE).components["air"].is_fed
    ocean.checkpoint(20)
    assert not admin.browse(run.folder, PATIENCE).components["air"].is_fed


def test_an_earlier_life_cannot_detach_its_rank(story):
    run = story(pair())
    old, new = run.link("air"), run.link("air")
    with pytest.raises(gridlink.UsageError):
        old.detach()
    exchange(run.link("ocean"), new, 0, 10)


def test_the_key_is_refused_where_there_is_no_input(story):
    with pytest.raises(gridlink.ConfigError, match="no inputs to give up"):
        story(pair({"detach_on_close": True}))


@pytest.mark.parametrize(
    "gets, puts, detaches", [((0, 10), (0,), True), ((0,), (0,), False), ((0, 10), (), False)]
)
def test_the_key_detaches_a_rank_that_has_gone_on_after_a_failed_call(story, gets, puts, detaches):
    run = story(pair(air={"detach_on_close": True, "puts": True}))
    with run.link("ocean") as ocean, run.link("air") as air:
        with pytest.raises(gridlink.UsageError):
            air.next_time("ice")
        put(ocean, 0, 10), read(air, *gets), put(air, *puts)
    assert admin.browse(run.folder, 20).components["air"].detached == detaches
