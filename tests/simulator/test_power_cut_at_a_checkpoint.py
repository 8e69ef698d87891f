"""The holders usually hear of a read with the next put, which a checkpoint comes before."""

import pytest

from gridlink.config.spec import RunSpec
from tests.simulator import faults
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN, after_each, play


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_models_that_wait_for_each_other_resume_from_it(durability):
    tight = {"checkpoint_every": 2, "lag": 1, "max_behind": 2, "delivery": "direct"}
    components = {"ocean": component(1, "air", **tight), "air": component(1, "ocean", **tight)}
    run = RunSpec(components=components, durability=durability)

    def story(world):
        after_each(world, (OCEAN, "checkpoint", 2), (AIR, "checkpoint", 2), pause=True)
        faults.power_cut(world, 1)

    play(Scenario(run, {OCEAN: "b0", AIR: "b1"}, brokers=3, steps=10), story)
