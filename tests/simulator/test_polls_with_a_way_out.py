"""A rank that polls is in a deadlock only if nothing else that it does could end the cycle."""

from contextlib import suppress

import pytest

from gridlink import Deadlock, PeerStalled, Timeout
from tests.simulator.clock import sleep
from tests.simulator.port import Port
from tests.simulator.puppet import result
from tests.simulator.scenario import INPUT, component
from tests.simulator.scripting import expect
from tests.support.simulator.hub import play_hub
from tests.support.simulator.polls import LOST, STALLED, play, polls, two_way


@pytest.mark.parametrize("timeout", [1, 2, 5, 9])
@pytest.mark.parametrize("names", [(INPUT, "work"), ("work", INPUT)])
def test_polls_go_on_while_one_of_their_inputs_may_come(names, timeout):
    def script(world, ocean, air, feed):
        get, polling = ocean.get(0), air.begin(polls(names, timeout))
        sleep(20)
        result(feed.put(0)), result(polling), result(air.put(0))
        assert result(get) == [0]

    play_hub(script, component(1))


@pytest.mark.parametrize("timeout", [1, 3])
def test_polls_meet_a_deadlock_if_none_of_their_inputs_can_come(timeout):
    def script(world, ocean, air, feed):
        calls = ocean.get(0), feed.get(0), air.begin(polls([INPUT, "work"], timeout))
        expect(lambda: all(call.done() for call in calls), 4 * timeout + 3)
        assert {type(call.exception()) for call in calls} == {Deadlock}

    play_hub(script, component(1, "air"))


def test_an_input_that_is_no_longer_polled_hides_no_deadlock():
    def once(link):
        with suppress(Timeout):
            link.get("work", 0, 1)

    def script(world, ocean, air, feed):
        result(air.begin(once))
        get, _ = ocean.get(0), air.begin(polls([INPUT], 1))
        expect(get.done, LOST + 4)
        assert type(get.exception()) is Deadlock

    play_hub(script, component(1))


def test_polls_beside_another_thread_end_only_after_stalled(monkeypatch):
    def script(world, ocean, air):
        get, _ = ocean.get(0), air.begin(polls([INPUT], 1))
        sleep(STALLED)
        assert not get.done()
        with pytest.raises(PeerStalled, match="deadlock: air rank 0"):
            result(get)

    monkeypatch.setattr(Port, "is_only_thread", lambda _: False)
    play(script, **two_way())
