"""The next life of a detached rank is told where the last one stopped, or that nobody knows."""

import pytest

import gridlink
from tests.harness import cli
from tests.support.edits.redecompose import resume
from tests.support.stories import NORTH, SOUTH, Pending, model, pair, put, read

MANY = range(30, 200, 10)


def crash_after_three_reads(run, by_command=False):
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20), read(air, 0, 10, 20)
    cli("detach", "air", "--dir", run.dir).check_returncode() if by_command else air.detach()
    Pending(put, ocean, *MANY).result(), air.abort()
    return ocean


@pytest.mark.parametrize("by_command", [False, True])
def test_after_a_crash_it_is_past_the_reads_of_a_rank_that_was_detached(story, by_command):
    crash_after_three_reads(run := story(pair()), by_command)
    air = run.link("air")
    assert air.next_time("ocean") == 30
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(air, 30)
    air.abort(), run.down()
    assert run.up().link("air").next_time("ocean") == 30


def test_a_rank_may_detach_after_the_command_has_detached_it(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20), read(air, 0)
    cli("detach", "air", "--dir", run.dir).check_returncode()
    Pending(put, ocean, *MANY).result(), air.detach(), air.abort()
    assert run.link("air").next_time("ocean") == 10


def test_each_rank_has_its_own(story):
    run = story(pair(air={"ranks": 2}))
    ocean, south = run.link("ocean"), run.link("air", 0, cells=SOUTH)
    north = run.link("air", 1, cells=NORTH)
    put(ocean, 0, 10, 20), read(south, 0, 10, cells=SOUTH), south.detach(), south.abort()
    read(north, 0, 10, 20, cells=NORTH)
    assert run.link("air", 0, cells=SOUTH).next_time("ocean") == 20


def test_so_has_a_reader_between_puts(story):
    run = story(pair(every=2, between="hold"))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10)
    for t in range(0, 16, 2):
        air.get("ocean", t)
    air.detach(), air.abort()
    assert run.link("air").next_time("ocean") == 16


def test_it_raises_if_an_edit_has_since_dropped_the_position(story):
    crash_after_three_reads(run := story(pair())).close(), run.down()
    air = resume(run, pair({"ranks": 2})).link("air")
    with pytest.raises(gridlink.StepReleased, match="detached"):
        air.next_time("ocean")


@pytest.mark.parametrize(
    "parts", ['a = "ocean.out", b = "ice.out"', 'a = "ice.out", b = "ocean.out"']
)
def test_a_merge_stopped_at_the_get_that_one_part_held_up(story, parts):
    producers = model("ocean", puts=True) + model("ice", puts=True)
    run = story(f"{producers}{model('air')}inputs.sea.merge = {{ {parts} }}\n")
    ocean, ice, air = run.link("ocean"), run.link("ice"), run.link("air")
    put(ocean, 0, 10, 20), put(ice, 0, 10), air.get("sea", 0), air.get("sea", 10)
    with pytest.raises(gridlink.Timeout):
        air.get("sea", 20, timeout=1)
    air.detach(), air.abort()
    assert run.link("air").next_time("sea") == 20


def test_a_rank_frees_its_producer_though_its_own_holders_are_dead(story):
    settings = 'timeouts.lost = 5\nstorage.durability = "memory"\n'
    run = story(settings + pair(), brokers=6)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b4")
    put(ocean, 0, 10, 20), read(air, 0, 10, 20)
    run.kill_broker(*run.holders("air"))
    air.detach(), put(ocean, *MANY)
