"""A rank that puts and then gets, whose put asks for the read in advance."""

import time

import pytest

import gridlink
from tests.support.stories import Pending, blames, cause, check, exchange, model, put, read, table


@pytest.fixture(params=["direct", "bundled"])
def coupled(request, story):
    """An ocean and an air that have traded the steps at 0, 10 and 20, and the air has put 30."""

    def start(settings=None, **input):
        keys = {"delivery": request.param, **input}
        run = story(
            table("timeouts", lost=4)
            + model("ocean", puts=True)
            + model("air", puts=True, reads={"ocean": keys}, **settings or {}),
            brokers=4,
        )
        ocean, air = run.link("ocean", broker="b0"), run.puppet("air", broker="b3")
        for t in (0, 10, 20):
            put(air, t)
            exchange(ocean, air, t)
        put(air, 30)
        return run, ocean, air

    return start


def test_a_rank_killed_between_its_put_and_its_get_cannot_skip_that_read(coupled):
    run, ocean, air = coupled()
    put(ocean, 30, 40)
    time.sleep(0.3)
    air.kill()
    for _ in range(2):
        air = run.link("air")
        assert air.next_time("ocean") == 30
        with pytest.raises(gridlink.UsageError, match="skip"):
            air.get("ocean", 40)
    read(air, 20, 30, 40)


@pytest.mark.parametrize("loss", ["nothing", "its broker", "its other holder", "the job"])
@pytest.mark.parametrize("first", [30, 40], ids=["again", "next"])
def test_a_rank_killed_after_its_get_may_repeat_it_or_go_on(coupled, loss, first):
    run, ocean, air = coupled()
    put(ocean, 30, 40)
    own, other = run.holders("air")
    read(air, 30)
    air.kill()
    if loss == "the job":
        run.down()
        ocean = run.up().link("ocean")
    elif loss != "nothing":
        run.kill_broker(own if loss == "its broker" else other)
    run.link("air").abort()
    air = run.link("air")
    put(air, 40)
    if loss == "its broker" and first > air.next_time("ocean"):  # Its receipt may be lost too.
        with pytest.raises(gridlink.UsageError, match="would skip the read at t=30"):
            air.get("ocean", first)
        first = 30
    read(air, *range(first, 50, 10))
    exchange(ocean, air, 50)


@pytest.mark.parametrize("max_behind", [1, 2, 3, 4])
def test_a_read_frees_one_put_when_its_get_returns_and_not_before(coupled, max_behind):
    _, ocean, air = coupled(max_behind=max_behind)
    held = 30 + 10 * max_behind
    put(ocean, *range(30, held, 10))
    waiting = Pending(put, ocean, held).still_waits(0.7)
    read(air, 30)
    air.pause()
    waiting.result()
    Pending(put, ocean, held + 10).still_waits(0.7)


def test_a_model_that_polls_between_its_puts_finds_a_step_that_came_late(coupled):
    _, ocean, air = coupled()
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 30, timeout=1)
    put(ocean, 30)
    for t in range(40, 400, 10):
        put(air, t)
        try:
            return check(air.get("ocean", 30, timeout=0.2), 30)
        except gridlink.Timeout:
            continue
    pytest.fail("a saved step was never delivered")


def test_a_read_asked_for_in_advance_still_ends_with_its_cause(coupled):
    run, ocean, air = coupled()
    ocean.close()
    with blames(gridlink.EndOfStream, "ocean", 0, 30):
        air.get("ocean", 30)
    ocean = run.link("ocean")
    put(air, 40)
    exchange(ocean, air, 30)
    put(air, 50)
    ocean.abort()
    with blames(gridlink.PeerLost, "ocean", 0, 40):
        air.get("ocean", 40)


def test_a_read_asked_for_in_advance_is_no_wait_until_its_get(coupled):
    run, _, air = coupled()
    time.sleep(1.5)
    assert run.status().causes == []
    Pending(air.get, "ocean", 30)
    assert cause(run, "computing").component == "ocean"


@pytest.mark.parametrize("holder", [0, 1])
def test_a_holder_dies_between_the_put_and_the_get(coupled, holder):
    run, ocean, air = coupled()
    put(ocean, 30)
    run.kill_broker(run.holders("air")[holder])
    read(air, 30)
    for t in range(40, 200, 10):
        put(air, t)
        exchange(ocean, air, t)


def test_a_rollback_replays_puts_without_releasing_its_reads(coupled):
    run, ocean, air = coupled({"checkpoint_every": 20})
    exchange(ocean, air, 30)
    air.checkpoint(20)
    for _ in range(3):
        air.kill()
        air = run.puppet("air")
        for t in range(air.restart_time, 60, 10):
            put(air, t)
            if t == ocean.next_time("out"):
                put(ocean, t)
            read(air, t)
        time.sleep(0.3)
