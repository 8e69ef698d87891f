"""A power cut takes steps that were read, and the run file is edited before they are put again."""

import pytest

import gridlink
from tests.support.edits.redecompose import refused, resume
from tests.support.mishaps import cut_power
from tests.support.restart.replays import cut_the_power
from tests.support.rewind.jobs import rewind
from tests.support.stories import SOUTH, exchange, model, pair, put, read

CUTS = {"checkpoint_every": 20}


def ocean_air_and_ice(ocean=CUTS, air=CUTS, **ice):
    return pair(ocean, air, max_behind=20) + model(
        "ice", reads={"ocean": {"max_behind": 20}}, **ice
    )


@pytest.fixture
def stopped(story):
    """The air has checkpoints. The ice has none, and has read steps that are lost."""
    run = story(ocean_air_and_ice(), brokers=4)
    ocean, air, ice = run.link("ocean", broker="b1"), run.link("air", broker="b2"), run.link("ice")
    exchange(ocean, air, 0, 10), read(ice, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20, 30, 40), read(ice, 20)
    assert cut_the_power(run).next_time("out") == 20
    run.link("air", broker="b2"), run.link("ice")
    run.down()
    return run


TWO_RANKS = CUTS | {"ranks": 2}


def test_no_edit_lifts_a_refusal_unless_the_reader_accepts(stopped):
    text, why = ocean_air_and_ice(), "a power cut has taken puts of ocean that ice may have read"
    more_ranks = ocean_air_and_ice(TWO_RANKS), ocean_air_and_ice(air=TWO_RANKS)
    for edited in *more_ranks, text + 'fields.x.expr = "2 * x"':
        refused(stopped, edited, why)
    with pytest.raises(gridlink.ConfigError, match=why):
        resume(stopped, text, redecompose=True)
    resume(stopped, ocean_air_and_ice(TWO_RANKS, lost_reads="accept"))
    assert stopped.link("ocean", cells=SOUTH).next_time("out") == 20


def test_or_the_run_is_rewound(stopped):
    rewind(stopped, "--to", 20)
    resume(stopped, ocean_air_and_ice(TWO_RANKS))
    assert stopped.link("ocean", cells=SOUTH).next_time("out") == 20


def test_any_edit_must_wait_for_a_rewind_if_the_horizons_are_gone_too(story):
    run = story(pair(CUTS, CUTS, max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20)
    cut_power(run, [ocean, air])
    for file in run.dir.glob("data/*/*.horizons"):
        file.unlink()
    run.up().link("air")
    run.down()
    more = pair(CUTS, CUTS | {"ranks": 2}, max_behind=20)
    with pytest.raises(gridlink.ConfigError, match="a power cut may have taken"):
        resume(run, more)
    rewind(run, "--to", 20)
    assert resume(run, more).link("ocean").next_time("out") == 20


def test_an_edit_of_all_an_inputs_values_needs_no_replay_for_a_reader_with_checkpoints(story):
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
    assert resume(run, text(normalize="cell")).link("air").restart_time == 20
    ocean, air = links()
    exchange(ocean, air, 20, 30), put(air, 20, 30)
