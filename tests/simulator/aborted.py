"""In a job, one fault kills both of a shard's holders, as when srun aborts a step that they share.

At most one of their machines crashes. So no put may be lost, and no other rank may get an error.
That needs a coordinator that knows of a living broker. One that meets only new ones begins a job.
"""

from random import Random

from msgspec.structs import replace

from tests.simulator import faults, tracing
from tests.simulator.clock import sleep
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
        if not (placements and world.calm and not world.spoiled):
            return
        names = [holder.name for holder in random.choice(placements).holders]
        others = {holder.name for each in placements for holder in each.holders} - {*names}
        if others:
            seconds, rebooted = self._seconds(), random.sample(names, random.randint(0, 1))
            faults.abort_step(world, names, seconds, rebooted)
            if {*names} & {*world.names[:3]}:  # A seed's next life must not be left alone.
                sleep(seconds + 1)
