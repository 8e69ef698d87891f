"""Only a detach ends a component's subscription."""

import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import load
from gridlink.wire import messages as m
from tests.harness import PATIENCE
from tests.runs.stories import NORTH, SOUTH, Pending, exchange, model, pair, put, read

MANY = range(10, 300, 10)
BY_KEY = pair(air={"detach_on_close": True})


def detached(run):
    return [each.name for each in run.status().components if each.detached]


def test_a_rank_that_detaches_holds_nobody_and_goes_on_putting(story):
    run = story(pair(air={"puts": True, "checkpoint_every": 20}) + model("ice", reads={"air": {}}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), put(ocean, 10)
    air.detach(), air.detach()
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(air, 10)
    Pending(put, ocean, *MANY[1:]).result()
    put(air, 0, 10), air.checkpoint(20), air.close()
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


def test_an_earlier_life_cannot_detach_its_rank(story):
    run = story(pair())
    old, new = run.link("air"), run.link("air")
    with pytest.raises(gridlink.UsageError):
        old.detach()
    exchange(run.link("ocean"), new, 0, 10)


def test_the_key_is_refused_where_there_is_no_input(story):
    with pytest.raises(gridlink.ConfigError, match="no inputs to give up"):
        story(pair({"detach_on_close": True}))
