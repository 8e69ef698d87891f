"""A job whose machines can be lost, with a launcher that reports as Slurm's does.

The ocean is on m3 and m4, the air on m1 and m2, and the archive on m0. Those from m5 on are spares.
"""

from math import ceil
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.job import Machine, Memory
from gridlink.wire.records import RESTARTING
from tests.simulator import broker, faults, launching, together
from tests.simulator.clock import Breach
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN

OTHER = "ocean", 1
LOST = 20.0


def _share(machine):
    return f"{machine[1:]}/9" if machine != "m0" else ""


class NodeLauncher(launching.Launcher):
    def __init__(self, world, memory):
        super().__init__(world, ("ocean", "air"), 5)
        self._memory, self._names = memory, [each.name for each in self._machines]
        self.dead, self.unlocked = set(), set()
        """Machines, and lives."""
        self.places = {}
        """The machines of the brokers that have moved."""
        self._moved, self.deadline = set(), None
        world.machine = lambda name: self.places.get(name, f"m{name[1:]}")

    def obey(self, orders):
        """A broker that has an heir writes no more to the disk that the heir has."""
        world = self._world
        for move in () if orders.outcome else {*orders.broker_moves} - self._moved:
            self._moved.add(move)
            world.brokers[move.broker].kill()
            self.places[move.broker] = move.machine
            world.start_broker(move.broker)

    def signal(self, processes, orders):
        """A real launcher would wait 10 s for a command that spans a lost machine."""
        tasks = {task.key: task for task in orders.tasks if task.state == "pending"}
        for task in filter(None, (tasks.get(each.task) for each in processes)):
            spans = {rank.machine for rank in self._starts[task.key][1]}
            if spans.intersection(orders.missing) and not task.is_doomed:
                raise Breach("awaited", f"{task} is given time to end")
        super().signal(processes, orders)

    def report(self):
        machines = [
            Machine(name, share=_share(name), is_dead=name in self.dead, memory=self._memory)
            for name in self._names
        ]
        left = self.deadline and ceil(self.deadline - self._world.clock.now)
        unlocked = sorted(self.unlocked)
        return replace(super().report(), machines=machines, unlocked_lives=unlocked, time_left=left)


def job(story, *, spares=1, recover_together=False, memory=None, seed=0, pace=0.02, **settings):
    """`settings` are the run's, but for `steps` and the ocean's `checkpoint_every`."""
    every, steps = settings.pop("checkpoint_every", 4), settings.pop("steps", 14)
    components = {
        "ocean": component(2, "air", checkpoint_every=every or 4, lag=1),
        "air": component(2, "ocean", checkpoint_every=4),
        "archive": component(1, "ocean", produces=False, max_behind=2),
    }
    homes = {OCEAN: "b3", OTHER: "b4", AIR: "b1", ("air", 1): "b2", ARCHIVE: "b0"}
    run = RunSpec(components=components, stalled=10 * LOST, lost=LOST, **settings)
    scenario = Scenario(run, homes, brokers=5, steps=steps, pace=pace)
    if recover_together:
        scenario = together.recovering_together(scenario, Random(0))
    world = launching.launched(scenario, seed, spares=spares)
    for specs in scenario.run.components, world.referee.specs:
        specs["ocean"] = replace(specs["ocean"], checkpoint_every=every)
    world.launcher = NodeLauncher(world, memory and Memory(*memory))

    def entitled(rank, error, usual=world.entitled):
        """A rank hears of its component's restart before the launcher has ended it."""
        is_told = RESTARTING.text in str(error) and world.may_restart(rank.key[0])
        rank.superseded |= is_told
        return is_told or usual(rank, error)

    world.entitled = entitled

    def script(world):
        world.start()
        story(world)
        world.finish()

    def card(**fields):
        return BrokerInfo(share=_share(fields["machine"]), **fields)

    with patch.object(broker, "BrokerInfo", card):
        return world.play(script)


def cut_off(world, machines, seconds=launching.FOR_EVER):
    others = {f"m{number}" for number in range(len(world.names))} - {*machines}
    faults.partition(world, machines, [*sorted(others), "login"], seconds)


def lose(world, *machines, is_dead=False, is_unlocked=False):
    """Their ranks' commands do not end, since they wait for those machines."""
    cut_off(world, machines)
    for rank in (each for each in world.ranks.values() if each.machine in machines):
        world.struck.add(rank.key[0])
        rank.pause()
    for each in (each for each in world.brokers.values() if each.machine in machines):
        world.launcher.unlocked.update([each.card.life] * is_unlocked)
        each.kill()
    world.launcher.dead.update(machines * is_dead)
