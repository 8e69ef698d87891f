"""A get and its holders' answers, when those are slow."""

import pytest

from gridlink import errors
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import AIR, OCEAN, after, expect, holding, one_way
from tests.simulator.world import World


class Polling(Rank):
    pause_between = 1.5

    def _get(self, name, time):
        self._referee.asked[*self.key, name] = time
        while True:
            replaced = self._is_replaced()
            try:
                frame = self._call(self.link.get, name, time, 0)
                break
            except errors.Timeout:
                sleep(self.pause_between)
        if replaced:
            raise Breach("zombie", f"{self} has finished a poll after a later life joined")
        self._referee.got((*self.key, name), time, frame, self.generation)
        self._world.happened(self, "get", time)


def test_a_poll_needs_no_logged_get_after_a_confirmation_that_was_too_slow():
    def script(world):
        world.start()
        air = after(world, AIR, "get", 2, pause=True)
        sleep(2)
        with holding(world, m.LogEntry, lambda _, entry: isinstance(entry.write, m.Get)):
            with holding(world, m.Okay, lambda end, _: end.other.process is air):
                air.resume()
                sleep(0.2)
            sleep(2)
            made = 3 in world.referee.made[*AIR, INPUT]
        assert made
        world.finish()

    scenario = one_way(air={"produces": False, "delivery": "bundled"})
    World(scenario, seed=0, model=Polling).play(script)


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
@pytest.mark.parametrize("pause", [0.001, 1.0])
@pytest.mark.parametrize("latency", [0.08, 0.25])
def test_a_poll_is_not_starved_if_every_answer_takes_longer_than_its_timeout(
    latency, pause, delivery, monkeypatch
):
    def script(world):
        world.start()
        after(world, AIR, "get", 1)
        with monkeypatch.context() as slow:
            slow.setattr(world.network, "latency", lambda: latency)
            expect(lambda: 8 in world.referee.made[*AIR, INPUT], 60)
        world.finish()

    monkeypatch.setattr(Polling, "pause_between", pause)
    scenario = one_way(air={"produces": False, "delivery": delivery})
    World(scenario, seed=0, model=Polling).play(script)


def test_a_confirmation_that_came_between_two_polls_does_not_serve_a_replaced_life(monkeypatch):
    def script(world):
        world.start()
        air = after(world, AIR, "get", 2, pause=True)
        sleep(2)
        monkeypatch.setattr(air, "pause_between", 8)
        with holding(world, m.Okay, lambda end, _: end.other.process is air):
            air.resume()
            sleep(0.2)
        sleep(0.1)
        for end in air.ends:
            end.held = end.other.held = True
        faults.pause(world, world.brokers["b4"], 9)
        air.superseded = True
        world.start_rank(AIR)
        after(world, AIR, "get", 3)
        sleep(8)
        air.kill()
        world.finish()

    scenario = one_way(air={"produces": False, "delivery": "bundled"}, hiccups=0)
    World(scenario, seed=0, model=Polling).play(script)


def test_a_get_with_no_timeout_that_has_failed_lends_the_next_no_patience():
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0, 1)), result(air.get(0))
        for timeout, error in (None, errors.PeerLost), (0, errors.Timeout):
            sleep(2)
            with holding(world, m.ConfirmLife), pytest.raises(error):
                result(air.begin(lambda link, timeout=timeout: link.get(INPUT, 1, timeout)))

    World(one_way(air={"delivery": "bundled"}, run={"lost": 6.0}), 0, model=Puppet).play(script)
