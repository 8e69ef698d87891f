"""Faults that strike while a new holder is still copying a backlog, which here takes seconds."""

from random import Random

from msgspec.structs import replace

from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.scenario import with_density
from tests.simulator.world import World


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario, random = scenario_of(seed, harsh), Random(f"backlog {seed}")
    scenario = with_density(scenario, random) if dense else scenario
    components = {  # A consumer's reads are kept until its next checkpoint.
        name: replace(spec, checkpoint_every=random.choice([6, 12, 24]))
        for name, spec in scenario.run.components.items()
    }
    scenario.run = replace(scenario.run, components=components, lost=60.0)
    scenario.steps, scenario.pace, scenario.as_if_large = random.randint(25, 45), 0.15, True
    return World(scenario, seed, trace).play(lambda world: BacklogNemesis(world).run(harsh))


def is_backlog_line(end, _=None):
    context = getattr(end.process, "node", None) and end.process.node._context
    lines = context._peers.items() if context else ()
    return any(line == "backlog" and peer._end is end for (_, line), peer in lines)


class BacklogNemesis(Nemesis):
    def __init__(self, world):
        super().__init__(world)
        self._kinds += [self.strike_with_suspicion, self.strike_broker] * 2
        self._slowed = set()
        world.network.taps.append(self._slow_down)

    def _slow_down(self, end, message):
        if isinstance(message, m.GetBlobs) and is_backlog_line(end):
            if (copy := (message.shard, message.epoch)) not in self._slowed:
                faults.delay(self._world, end, 3 * self._random.random())
            self._slowed.add(copy)
