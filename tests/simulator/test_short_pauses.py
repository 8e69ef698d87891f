"""A pause of a rank's brokers is counted from when they fall silent."""

import pytest

from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, OCEAN, after, one_way, play


@pytest.mark.parametrize("waited", [0.2, 0.6, 0.9])
def test_a_get_that_has_waited_a_while_outlasts_a_pause_shorter_than_lost(waited):
    def story(world):
        ocean = after(world, OCEAN, "put", 6, pause=True)
        session, errors = world.ranks[AIR].link._session, []
        world.watchers.append(lambda rank, kind, *_: kind == "PeerLost" and errors.append(rank))
        while not any(type(call.message) is m.Get for call in session.calls.values()):
            sleep(0.01)
        sleep(waited)
        for broker in world.brokers.values():
            broker.pause()
        sleep(5.8)
        assert not errors
        for broker in world.brokers.values():
            broker.resume()
        ocean.resume()

    play(one_way(run={"lost": 6.0}), story)
