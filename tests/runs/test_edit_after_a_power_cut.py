"""A power cut takes steps that were read, and the run file is edited before they are put again."""

import pytest

import gridlink
from tests.runs.mishaps import cut_power
from tests.runs.stories import NORTH, SOUTH, exchange, pair, put
from tests.runs.test_redecompose import resume
from tests.runs.test_replays_after_a_power_cut import cut_the_power, put_other_values
from tests.runs.test_rewind import rewind

CUTS = {"checkpoint_every": 20}


@pytest.fixture
def stopped(story):
    run = story(pair(CUTS, CUTS, max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20, 30, 40)
    assert cut_the_power(run, 40).next_time("out") == 20
    run.link("air", broker="b2")
    run.down()
    return run


@pytest.fixture
def edited(stopped):
    return resume(stopped, pair(CUTS, CUTS | {"ranks": 2}, max_behind=20))


@pytest.mark.parametrize("again", [False, True])
def test_the_lost_steps_are_still_compared(edited, again):
    if again:
        edited.link("ocean")
        edited.down()
        resume(edited, pair(CUTS, CUTS, max_behind=20))
    put(ocean := edited.link("ocean"), 20)
    with pytest.raises(gridlink.ReplayMismatch, match="before a power cut"):
        put_other_values(ocean, 30)


TWO_RANKS = pair(CUTS | {"ranks": 2}, CUTS, max_behind=20)


@pytest.mark.parametrize("again", [False, True])
def test_other_ranks_must_wait_for_the_replay(stopped, again):
    if again:
        resume(stopped, pair(CUTS, CUTS, max_behind=20), redecompose=True).down()
    with pytest.raises(gridlink.ConfigError, match=r"a power cut took .* at t=40"):
        resume(stopped, TWO_RANKS)
    resume(stopped, pair(CUTS, CUTS, max_behind=20))
    put(stopped.link("ocean"), 20, 30, 40)
    stopped.down()
    assert resume(stopped, TWO_RANKS).link("ocean", cells=SOUTH).next_time("out") == 50


def test_or_for_a_rewind(stopped):
    rewind(stopped, "--to", 20)
    assert resume(stopped, TWO_RANKS).link("ocean", cells=SOUTH).next_time("out") == 20


def test_so_must_other_cells(edited):
    with pytest.raises(gridlink.ConfigError, match="on other cells its replay"):
        edited.link("ocean", cells=NORTH)
    edited.down()
    rewind(edited, "--to", 20)
    assert edited.up().link("ocean", cells=NORTH).next_time("out") == 20


def test_any_edit_must_if_the_digests_are_gone_too(story):
    run = story(pair(CUTS, CUTS, max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20)
    cut_power(run, [ocean, air])
    for file in run.dir.glob("data/*/*.digests"):
        file.unlink()
    run.up().link("air")
    with pytest.raises(gridlink.NotSaved, match="cannot compare the replay"):
        run.down()
    more = pair(CUTS, CUTS | {"ranks": 2}, max_behind=20)
    with pytest.raises(gridlink.ConfigError, match="could not be compared"):
        resume(run, more)
    rewind(run, "--to", 20)
    assert resume(run, more).link("ocean").next_time("out") == 20


def test_but_not_after_a_rewind(edited):
    edited.down()
    rewind(edited, "--to", 20)
    put_other_values(ocean := edited.up().link("ocean"), 20)
    assert ocean.next_time("out") == 30


@pytest.mark.parametrize("again", [False, True])
def test_an_edit_of_fields_holds_only_past_the_lost_steps(stopped, again):
    if again:
        resume(stopped, pair(CUTS, CUTS, max_behind=20), redecompose=True).down()
    run = resume(stopped, pair(CUTS, CUTS, max_behind=20) + 'fields.x.expr = "2 * x"')
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 20, 30, 40), put(ocean, 50)
    assert air.get("ocean", 50)["x"][0, 0] == 100


def test_an_edit_of_all_an_inputs_values_waits_for_the_replay_or_a_rewind(story):
    def text(**keys):
        return pair(CUTS, CUTS | {"puts": True}, max_behind=20, **keys)

    def links():
        return run.link("ocean", broker="b1"), run.link("air", broker="b2")

    run = story(text(), brokers=4)
    ocean, air = links()
    exchange(ocean, air, 0, 10), put(air, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20, 30), put(air, 20, 30)
    cut_power(run, [ocean, air]), run.up(), links(), run.down()
    with pytest.raises(gridlink.ConfigError, match="past its restart_time"):
        resume(run, text(normalize="cell"))
    rewind(run, "--to", 20)
    assert resume(run, text(normalize="cell")).link("air").restart_time == 20
