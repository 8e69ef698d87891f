"""A power cut takes steps that were read, and the run file is edited before they are put again."""

import pytest

import gridlink
from tests.support.edits.redecompose import refused, resume
from tests.support.mishaps import cut_power
from tests.support.restart.replays import cut_the_power
from tests.support.rewind.jobs import rewind
from tests.support.stories import SOUTH, exchange, pair, put, read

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


TWO_RANKS = pair(CUTS | {"ranks": 2}, CUTS, max_behind=20)


def test_any_edit_must_wait_for_the_replay(stopped):
    text = pair(CUTS, CUTS, max_behind=20)
    more_readers = pair(CUTS, CUTS | {"ranks": 2}, max_behind=20)
    for edited in TWO_RANKS, more_readers, text + 'fields.x.expr = "2 * x"':
        refused(stopped, edited, "a power cut may have taken puts of ocean")
    with pytest.raises(gridlink.ConfigError, match="a power cut may have taken"):
        resume(stopped, text, redecompose=True)
    put(ocean := resume(stopped, text).link("ocean"), 20, 30, 40, 50)
    ocean.checkpoint(60)
    read(air := stopped.link("air"), 20, 30, 40, 50), air.checkpoint(60)
    stopped.down()
    assert resume(stopped, TWO_RANKS).link("ocean", cells=SOUTH).next_time("out") == 60


def test_or_for_a_rewind(stopped):
    rewind(stopped, "--to", 20)
    assert resume(stopped, TWO_RANKS).link("ocean", cells=SOUTH).next_time("out") == 20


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
    with pytest.raises(gridlink.ConfigError, match="a power cut may have taken"):
        resume(run, more)
    rewind(run, "--to", 20)
    assert resume(run, more).link("ocean").next_time("out") == 20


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
    with pytest.raises(gridlink.ConfigError, match="rewind, or finish the job"):
        resume(run, text(normalize="cell"))
    rewind(run, "--to", 20)
    assert resume(run, text(normalize="cell")).link("air").restart_time == 20
