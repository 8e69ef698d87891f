"""A producer that no model holds back waits for the next cut, while things fail."""

from random import Random

import pytest

from gridlink.config.cuts import most_cuts
from gridlink.config.spec import RunSpec
from tests.simulator import together
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, after


@pytest.mark.parametrize("seed", range(12))
def test_it_keeps_every_cut_within_the_bound_and_the_run_finishes(seed):
    components = {
        "ocean": component(2, checkpoint_every=1),
        "air": component(1, checkpoint_every=1),
        "archive": component(1, "ocean", produces=False, every=24, reduce="mean"),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b0", AIR: "b1", ("archive", 0): "b2"}
    run = RunSpec(components=components, durability=["auto", "disk"][seed % 2])
    scenario = together.recovering_together(Scenario(run, homes, steps=24, pace=0.02), Random(seed))

    def story(world):
        world.start()
        air = after(world, AIR, "checkpoint", 2, pause=True)
        sleep(2)
        reached = max(piece[2] for piece in world.referee.standing())
        assert most_cuts(scenario.run) - 2 <= reached <= most_cuts(scenario.run) + 1
        air.resume()
        world.start = lambda: None
        together.Crasher(world).run(True)

    together.Supervised(scenario, seed).play(story)
