"""A restarted model's new puts wait for every rank that was ahead, even one that nobody reads."""

import pytest

import gridlink
from tests.support.restart.vouching import OCEAN, crash_apart, ocean
from tests.support.stories import NORTH, Pending, blames, check, pair, put, read, table
from tests.support.verdict import open_bug, outcome, promised


@pytest.fixture
def restarted(story):
    """The air reads only the north. The south was ahead, has joined again, and makes no call."""
    run = story(table("timeouts", stalled=3) + pair(OCEAN, max_behind=1), brokers=4)
    air = run.link("air", broker="b2", cells=NORTH[1:])
    crash_apart(run)
    read(air, 0, cells=NORTH[1:])
    south, north = ocean(run, 0), ocean(run, 1)
    put(north, 0, 10, cells=NORTH)
    return south, north, air


@open_bug("vouching/01")
def test_a_rank_that_nobody_reads_holds_nobody_up_after_a_restart(restarted):
    *_, air = restarted
    got = Pending(outcome, air.get, "ocean", 10).result()
    promised(not isinstance(got, gridlink.PeerStalled), got)
    check(got, 10, NORTH[1:])


def test_the_get_and_the_put_that_it_holds_up_name_it_and_go_on_once_it_has_vouched(restarted):
    south, north, air = restarted
    get = Pending(air.get, "ocean", 10)
    held = Pending(put, north, 20, 30, 40, cells=NORTH)
    for call in get, held:
        with blames(gridlink.PeerStalled, "ocean", 0) as caught:
            call.result()
        assert "vouch" in str(caught.value)
    south.close()
    read(air, 10, cells=NORTH[1:])
