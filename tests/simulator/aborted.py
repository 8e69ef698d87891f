"""In a job, one fault kills both of a shard's holders, as when srun aborts a step that they share.

At most one of their machines crashes. So no put may be lost, and no other rank may get an error.
"""

from random import Random

from msgspec.structs import replace

from tests.simulator import faults, tracing
from tests.simulator.nemesis import scenario_of
from tests.simulator.scenario import with_density


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario, random = scenario_of(seed, harsh), Random(f"aborted {seed}")
    scenario = with_density(scenario, random) if dense else scenario
    scenario.run = replace(scenario.run, durability="auto", lost=60.0)
    scenario.traces = scenario.differing = scenario.in_job = True
    scenario.one_machine, scenario.steps = False, scenario.steps + 15
    for name in scenario.run.components:
        tracing.give(scenario, name, random.choice(["fail", "prevent", "accept", "accept"]))
    world = tracing.world_of(scenario, seed, trace)
    return world.play(lambda world: AbortingNemesis(world).run(harsh))


class AbortingNemesis(tracing.TracingNemesis):
    def __init__(self, world):
        super().__init__(world)
        self._kinds = [self._abort] * 3 + self._random.sample(self._kinds, 2)

    def _abort(self, _):
        world, random = self._world, self._random
        placements = [each for each in world.placements().values() if each.logged]
        others = sum(broker.alive for broker in world.brokers.values()) - 2
        if placements and others and world.calm and not world.spoiled:  # Or else a new job begins.
            names = [holder.name for holder in random.choice(placements).holders]
            rebooted = random.sample(names, random.randint(0, 1))
            faults.abort_step(world, names, self._seconds(), rebooted)
