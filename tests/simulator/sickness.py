"""The nemesis with machines that are slow but alive, and with supervisors that restart ranks."""

from contextlib import suppress
from functools import partial
from math import inf
from random import Random

from gridlink import errors
from gridlink.client import admin
from gridlink.wire import messages as m
from gridlink.wire.sockets import SILENCE
from tests.simulator import faults
from tests.simulator.broker import Broker
from tests.simulator.clock import sleep
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import with_density
from tests.simulator.world import World


def slow_links(world, machines, seconds, rate=1e6):
    rates = world.network.rates
    rates.update(dict.fromkeys(machines, rate))
    undo = (partial(rates.pop, machine, None) for machine in machines)
    faults._lasting(world, f"throttle {machines}", seconds, *undo)


def starve(world, name, seconds):
    """The broker runs for a twentieth of the time."""
    broker = world.brokers[name]
    for turn in range(int(seconds / 0.2)):
        world.clock.later(0.2 * turn, broker.pause)
        world.clock.later(0.2 * turn + 0.19, broker.resume)
    faults._lasting(world, f"starve {name}", seconds)


def stick_disk(world, name, seconds):
    disk = world.disks[name]
    disk.stuck = True
    faults._lasting(world, f"stuck disk {name}", seconds, partial(setattr, disk, "stuck", False))


def shorten_memory(world, name, seconds):
    broker = world.brokers[name]
    broker.memory_limit = world.random.choice([0, 5000])
    undo = partial(setattr, broker, "memory_limit", inf)
    faults._lasting(world, f"shortage of memory at {name}", seconds, undo)


def block_rank(world, key, machine, seconds):
    """Only this rank, in any of its lives, cannot reach the machine."""
    faults.partition(world, [key], [machine], seconds)


def suspend(world, seconds):
    """This is no trouble that would excuse an error, so the world is not told of any."""
    world.faults.append("suspension")
    frozen = [process for process in (*world.lives, *world.rank_lives) if process.running]
    for process in frozen:
        process.pause()
    sleep(seconds)
    for process in world.random.sample(frozen, len(frozen)):
        process.resume()


def relaunch(world, key, seconds):
    """Its supervisor says so, which excuses no error either."""
    world.faults.append("relaunch")
    world.ranks[key].kill()
    with suppress(errors.Timeout, errors.RunStopped):
        admin.tell(world.folder, m.Relaunch(1, {key[0]: [key[1]]}), 5)
    sleep(seconds)
    world.start_rank(key)


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario = scenario_of(seed, harsh)
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    return World(scenario, seed, trace).play(lambda world: SickNemesis(world).run(harsh))


class SickNemesis(Nemesis):
    def __init__(self, world):
        super().__init__(world)
        self._kinds += [self._sicken] * len(self._kinds)

    def _sicken(self, end):
        world, broker, rank = self._world, self._victim(end, Broker), self._victim(end, Rank)
        kind, run = self._random.randrange(9), world.scenario.run
        supervised = rank.link and rank.alive and rank.key[0] in run.components
        if kind < 3:
            machines = [broker.machine] if kind else faults._machines(world)
            slow_links(world, machines, self._seconds(1))
        elif kind == 3:
            starve(world, broker.name, self._seconds(1))
        elif kind == 4:
            stick_disk(world, broker.name, self._seconds(1))
        elif kind == 5 and not world.troubled():
            suspend(world, run.stalled + 5)
        elif kind == 6 and not world.troubled() and supervised and run.lost + 10 < run.stalled:
            relaunch(world, rank.key, run.lost + 3)
        elif kind == 7:
            shorten_memory(world, broker.name, self._seconds(1))
        elif kind == 8 and rank.machine != broker.machine:
            block_rank(world, rank.key, broker.machine, self._seconds(3 * SILENCE))
            sleep(self._random.choice([0, 2 * SILENCE + 2]))
