"""Jobs of `--share` commands: each machine and each spare runs the real loop by itself.

The promises are those of `launching.py`. Besides, the run is stopped as finished only if every rank
has finished.
"""

from collections import Counter
from random import Random
from unittest.mock import patch

from gridlink import errors
from gridlink.config.shares import ranks_of_share
from gridlink.launch.spare import REST, NoTasks
from gridlink.launch.supervision.loop import Loop
from gridlink.wire.job import JobTerms, Machine, Process, Report
from tests.simulator import clock, faults, launching, together
from tests.simulator.clock import Thread, sleep
from tests.simulator.media import Disk
from tests.simulator.scenario import with_density
from tests.simulator.world import World


def shared(scenario, seed=0, trace=None, spares=1, restarts=5):
    """Broker bI has share I. The spares' machines are s0, s1 and so on."""
    world = launching.unlaunched(scenario, seed, trace)
    count = len(world.names)
    world.shares = {name: f"{index}/{count}" for index, name in enumerate(world.names)}
    for index, name in enumerate(world.names):
        scenario.homes |= dict.fromkeys(ranks_of_share(scenario.run, index, count), name)
    world.launcher = Job(world, spares, restarts)
    return world


class Job:
    """All the commands. Its `status` is the first that one of them gives."""

    def __init__(self, world, spares, restarts):
        self._world, self._spares, self.restarts = world, spares, restarts
        self.starts, self.commands = Counter(), {}
        """By rank, and by machine."""
        self.vacancies = []
        """Those that spares have taken, each with its time."""
        self.status = self.outcome = None
        self._restarts, self.reached = Counter(), Counter()
        """By component, its restarts. By rank, the time of its last put."""
        world.watchers.append(self._note_put)

    def _note_put(self, rank, call, time):
        if call == "put":
            self.reached[rank.key] = time

    def note_start(self, component):
        """A restart ends all its lives at once, so none of their checkpoints is completed later."""
        world = self._world
        count = world.records("component/").components[component].restarts
        if count > self._restarts[component]:
            self._restarts[component] = count
            for key in (key for key in world.ranks if key[0] == component):
                world.referee.starts(key)

    @property
    def process(self):
        """That of any command."""
        return self._world.random.choice([*self.commands.values()])

    def begin(self):
        world = self._world
        for name, share in world.shares.items():
            self._run(world.machine(name), Share(world, share, name, world.machine(name)).run)
        for number in range(self._spares):
            self.add_spare(f"s{number}")

    def add_spare(self, machine):
        self._run(machine, lambda: self._stand_by(machine))

    def _run(self, machine, command):
        self.commands[machine] = clock.Process(self._world.clock, f"command on {machine}", machine)
        Thread(self.commands[machine], command)

    def _stand_by(self, machine):
        world = self._world
        runner = NoTasks(world.random.getrandbits(62), False)
        loop = Loop(runner, world.folder, 20, self.commands[machine].now, insist, rest=lambda: REST)
        while not (loop.orders and (vacancy := loop.orders.vacancy)):
            loop.turn()
            sleep(REST)
        self.vacancies.append((world.clock.now, vacancy))
        home = vacancy.broker
        if vacancy.replaces_broker:
            faults._lose(world, home)
            world.brokers[home].kill()
            world.places[home], world.disks[home] = machine, Disk(world.random)
            world.start_broker(home)
        Share(world, vacancy.share, home, machine, vacancy).run()


def insist(question):
    return launching.Launcher._insist(None, question)


class Share(launching.Launcher):
    def __init__(self, world, share, home, machine, vacancy=None):
        self._world, self._job, self._home, self._place = world, world.launcher, home, machine
        self._number, self._starts, self.starts = world.random.getrandbits(62), {}, self._job.starts
        self._has_broker = not vacancy or vacancy.replaces_broker
        self._terms = JobTerms(
            self._job.restarts, share=share, is_heir=bool(vacancy), has_broker=self._has_broker
        )
        self._keys = ranks_of_share(world.scenario.run, *map(int, share.split("/")))

    def run(self):
        world, job = self._world, self._job
        process, rest = job.commands[self._place], world.scenario.run.lost / 10
        loop = Loop(self, world.folder, 20, process.now, insist, self._via, lambda: rest)
        while job.status is None:
            try:
                loop.turn()
            except errors.ConfigError:  # Another machine has taken over.
                return self._kill()
            if loop.orders and loop.orders.outcome:
                job.outcome, job.status = loop.orders.outcome, loop.orders.outcome.status
                for rank in world.ranks.values():
                    rank.kill()
            elif loop.orders and loop.orders.is_over:
                self._require_finished()
                job.status = 0
            sleep(world.random.choice([0.1, 0.1, 0.1, 0.5]))

    def _via(self):
        if not self._has_broker:
            return None
        if self._world.machine(self._home) != self._place:
            raise errors.Timeout("Its broker is refused.")
        return self._world.folder.card(self._home)

    def _kill(self):
        for _, ranks in self._starts.values():
            ranks[0].kill()

    def start(self, tasks):
        """A rank on a machine that is only cut off lives on beside its successor."""
        world = self._world
        for task in tasks:
            self._job.note_start(task.component)
            with patch.dict(world.places, {self._home: self._place}):
                World.start_rank(world, task.key)
            self.starts[task.key] += 1
            self._starts[task.key] = task.start, [world.ranks[task.key]]

    def report(self):
        broker = self._world.brokers.get(self._home)
        return Report(
            job=self._number,
            terms=self._terms,
            homes=[(key, [self._place]) for key in self._keys],
            machines=[Machine(self._place)],
            processes=[Process(k, start, self._exit(r)) for k, (start, r) in self._starts.items()],
            restarts=broker.node.view.restarts() if broker and broker.alive else {},
        )


def cut_off(world, machine, seconds):
    others = {*map(world.machine, world.names), *world.launcher.commands} - {machine}
    faults.partition(world, [machine], sorted(others), seconds)


def lose(world, machine, is_silent=True):
    """It never comes back. Unless it is silent, its kernel closes the connections."""
    if is_silent:
        others = sorted({*map(world.machine, world.names), *world.launcher.commands} - {machine})
        world.network.cut([pair for o in others for pair in ((machine, o), (o, machine))])
    for name in (name for name in world.names if world.machine(name) == machine):
        faults.destroy_broker(world, name)
    world.launcher.commands[machine].kill()
    for rank in (each for each in world.rank_lives if each.machine == machine):
        world.struck.add(rank.key[0])
        rank.kill()


def sicken(world, machine, seconds=launching.FOR_EVER):
    """All of its share may move for that."""
    world.struck.update(rank.key[0] for rank in world.rank_lives if rank.machine == machine)
    launching.sicken(world, machine, seconds)


class Saboteur(launching.Saboteur):
    def strike_for_good(self, end):
        """A machine's command starts its broker again."""
        if self._spared() and (name := self._expendable(end)):
            faults.crash_broker(self._world, name, 1, "empty")


def simulate(seed, trace=None, harsh=False, dense=False):
    """One machine meets one fault, at a random moment. Raises on any breach.

    If `harsh`, there is no spare, and all the faults of `launching.py` come instead.
    """
    random = Random(f"sharing {seed}")
    scenario = launching.scenario_of(seed, False)
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    scenario.brokers, scenario.one_machine = max(scenario.brokers, 5), False
    if random.random() < 0.3:
        scenario = together.recovering_together(scenario, random)

    if harsh:
        world = shared(scenario, seed, trace, spares=0, restarts=100)
        return world.play(lambda world: Saboteur(world).run(True))

    def script(world):
        world.start()
        name, step = random.choice(world.names), random.randrange(scenario.steps)
        clock.until(lambda: max(world.launcher.reached.values(), default=0) >= step, 60)
        sleep(random.random())
        machine, seconds = world.machine(name), random.uniform(0.5, scenario.run.lost / 12)
        random.choice(
            [
                lambda: lose(world, machine),
                lambda: lose(world, machine, is_silent=False),
                lambda: cut_off(world, machine, seconds),
                lambda: faults.crash_broker(world, name, seconds / 2),
                lambda: faults.pause(world, world.launcher.commands[machine], 10 * seconds),
                lambda: sicken(world, machine),
            ]
        )()
        world.finish()

    return shared(scenario, seed, trace).play(script)
