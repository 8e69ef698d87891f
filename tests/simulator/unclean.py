"""Jobs that end with no stop, as one, two or all of their machines lose power.

No model restarts to the same bits, so a lost step that anything final rests on is noticed.
The referees of `tracing` judge the readers' marks and refusals.
"""

from random import Random

from msgspec.structs import replace

from gridlink.wire import messages as m
from tests.simulator import faults, tracing
from tests.simulator.nemesis import scenario_of
from tests.simulator.scenario import with_density

_MOMENTS = [
    (m.SyncPuts, m.Sync, m.Synced, m.PutsSynced),
    (m.Close, m.AwaitDisks, m.CommitCheckpointReply, m.Checkpointed),
]


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario, random = scenario_of(seed, harsh), Random(f"unclean {seed}")
    scenario = with_density(scenario, random) if dense else scenario
    components = {  # So a reader's checkpoint is often ahead of its source's.
        name: replace(spec, checkpoint_every=random.choice([0, 2, 3, 12]))
        for name, spec in scenario.run.components.items()
    }
    scenario.run = replace(scenario.run, components=components, durability="auto", lost=60.0)
    scenario.traces, scenario.one_machine, scenario.differing = True, False, True
    scenario.in_job = seed % 2 == 1
    for name in components:
        tracing.give(scenario, name, random.choice(["fail", "fail", "prevent", "accept"]))
    world = tracing.world_of(scenario, seed, trace)
    return world.play(lambda world: UncleanNemesis(world).run(harsh))


class UncleanNemesis(tracing.TracingNemesis):
    def __init__(self, world):
        super().__init__(world)
        self._moments = self._moments + _MOMENTS * 3
        self._kinds += [self._end_job] * len(self._kinds)

    def _end_job(self, _):
        world, random = self._world, self._random
        if world.rotted:  # That would be two faults, and could leave one copy.
            return
        crashed = random.sample(world.names, random.choice([1, 1, 2, len(world.names)]))
        bad_disk = (crashed[0], self._disk()) if world.calm and random.random() < 0.5 else None
        faults.end_uncleanly(world, crashed, random.choice([0, 0, 0.1, 3]), bad_disk)
