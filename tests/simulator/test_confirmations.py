"""A get and its holders' answers, when those are slow."""

from gridlink import errors
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import AIR, after, holding, one_way
from tests.simulator.world import World


class Polling(Rank):
    def _get(self, name, time):
        self._referee.asked[*self.key, name] = time
        while True:
            try:
                frame = self._call(self.link.get, name, time, 0)
                break
            except errors.Timeout:
                sleep(1.5)
        self._referee.got((*self.key, name), time, frame, self.generation)
        self._world.happened(self, "get", time)


def test_a_poll_takes_a_confirmation_that_was_too_slow_for_the_last():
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
