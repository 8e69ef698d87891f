"""Jobs whose ranks the coordinator's policy starts, through the loop that real launchers run.

Besides the referee's checks of every call, it holds the policy to three promises:

- A job gives 0 only if every rank has finished.
- One fault never ends a job that has a spare or can wait. Here, neither do several.
- Ranks at their usual pace are never replaced, unless another's fault takes them along.
"""

from collections import Counter
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from gridlink import errors
from gridlink.client import admin
from gridlink.launch.supervision.loop import Loop
from gridlink.wire.job import Exit, JobTerms, Machine, Process, Report
from tests.simulator import clock, faults, together
from tests.simulator.clock import Breach, Thread, sleep
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import with_density
from tests.simulator.world import World

FOR_EVER = 1e9
_ABOUT_A_PEER = errors.PeerLost, errors.PeerStalled, errors.EndOfStream, errors.RunStopped


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario, random = scenario_of(seed, harsh), Random(f"launching {seed}")
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    if random.random() < 0.4:
        scenario = together.recovering_together(scenario, random)
    if random.random() < 0.5:
        limited = {
            name: replace(each, stalled=40.0) for name, each in scenario.run.components.items()
        }
        scenario.run = replace(scenario.run, components=limited)
    whole = [name for name in scenario.run.components if random.random() < 0.4]
    world = launched(scenario, seed, trace, whole=whole, restarts=100)
    return world.play(lambda world: Saboteur(world).run(harsh))


def launched(scenario, seed=0, trace=None, spares=1, whole=(), restarts=5):
    """One command starts all ranks of the `whole`."""
    scenario.brokers += spares
    world = unlaunched(scenario, seed, trace)
    world.launcher = Launcher(world, whole, restarts)
    return world


def unlaunched(scenario, seed, trace):
    """Every model gets a command and checkpoints. The world has yet to be given a launcher."""
    components = {
        name: replace(
            spec, command="model", checkpoint_every=spec.checkpoint_every or 3 * bool(spec.outputs)
        )
        for name, spec in scenario.run.components.items()
    }
    scenario.run, scenario.guest = replace(scenario.run, components=components), None
    scenario.differing = scenario.own_records = False
    return (_Together if scenario.run.recovers_together else _Alone)(scenario, seed, trace)


class _Fallible:
    """A model that meets its world's `ailments` before its calls, and keeps its last error."""

    last_error = None
    exit = None
    """How it has ended, if an ailment has chosen that."""

    def _put(self, time):
        self._ail(time)
        super()._put(time)

    def _get(self, name, time):
        self._ail(time)
        super()._get(name, time)

    def _ail(self, time):
        for ailment in list(self._world.ailments):
            ailment(self, time)

    def _judge(self, error):
        self.last_error = error
        super()._judge(error)

    def end_with(self, ending):
        self.exit = ending
        self.kill()
        sleep(FOR_EVER)


class _Exact(_Fallible, Rank):
    pass


class _Inexact(_Fallible, together.Inexact):
    pass


class Launcher:
    """It has all the tasks, on all the machines, as under Slurm."""

    def __init__(self, world, whole, restarts):
        self._world, self._terms = world, JobTerms(restarts)
        self._homes = [
            ((name, None), [self._machine((name, rank)) for rank in range(spec.ranks)])
            if name in whole
            else ((name, number), [self._machine((name, number))])
            for name, spec in world.scenario.run.components.items()
            for number in range(1 if name in whole else spec.ranks)
        ]
        self._machines = [Machine(name) for name in dict.fromkeys(map(world.machine, world.names))]
        self._starts = {}
        self.starts = Counter()
        """By rank."""
        self.status = self.outcome = self.process = None

    def _machine(self, key):
        return self._world.machine(self._world.scenario.homes[key])

    def begin(self):
        self.process = clock.Process(self._world.clock, "launcher", "login")
        Thread(self.process, self._run)

    def _run(self):
        world = self._world
        loop = Loop(self, world.folder, 20, self.process.now, self._insist)
        while self.status is None:
            loop.turn()
            if loop.orders and loop.orders.outcome:
                self.outcome, self.status = loop.orders.outcome, loop.orders.outcome.status
                for rank in world.ranks.values():
                    rank.kill()
            elif loop.orders and loop.orders.is_done:
                self._require_finished()
                self.status = 0
            sleep(world.random.choice([0.1, 0.1, 0.1, 0.5]))

    def _insist(self, question):
        while True:
            with suppress(errors.Timeout, errors.PeerLost, errors.PeerStalled):
                return question()
            sleep(0.1)

    def _require_finished(self):
        for name, spec in self._world.scenario.run.components.items():
            for number in range(spec.ranks):
                if not getattr(self._world.ranks.get((name, number)), "finished", False):
                    raise Breach("unfinished", f"the job gives 0 without {name} rank {number}")

    def start(self, tasks):
        world = self._world
        for task in tasks:
            first, ranks = task.rank or 0, []
            for number, machine in enumerate(task.machines, first):
                if self._machine(key := (task.component, number)) != machine:
                    world.scenario.homes[key] = f"b{machine[1:]}"
                if key in world.ranks and world.ranks[key].alive:
                    raise Breach("twice", f"{world.ranks[key]} is started again while it runs")
                World.start_rank(world, key)
                self.starts[key] += 1
                ranks.append(world.ranks[key])
            self._starts[task.key] = task.start, ranks

    def signal(self, processes, orders):
        world = self._world
        pending = {task.key for task in orders.tasks if task.state == "pending"}
        for each in processes:
            if each.task in pending and not world.may_restart(each.task[0]):
                raise Breach("needless", f"{each.task} is restarted: {orders.said}")
            for rank in self._starts.pop(each.task)[1]:
                rank.superseded = True
                rank.kill()
        sleep(world.random.choice([0, 0, 0.3]))

    def obey(self, orders):
        pass

    def report(self):
        return Report(
            job=1,
            terms=self._terms,
            homes=self._homes,
            machines=self._machines,
            processes=[
                Process(key, start, self._exit(ranks))
                for key, (start, ranks) in self._starts.items()
            ],
        )

    def _exit(self, ranks):
        """As under mpirun, a rank that fails ends its command's others."""
        failed = [rank for rank in ranks if not (rank.alive or rank.finished)]
        if not failed:
            noted = [rank.key[1] for rank in ranks]
            is_over = not any(rank.alive for rank in ranks)
            return Exit(status=0, is_ok=True, noted=noted) if is_over else None
        first = next((rank for rank in failed if rank.exit), failed[0])
        first.exit = first.exit or _exit_of(first)
        self._world.struck.add(first.key[0])
        for rank in ranks:
            rank.kill()
        return first.exit


def _exit_of(rank):
    if not (rank.error and rank.last_error):
        return Exit(status=-9, what="was killed by SIGKILL", is_from_outside=True)
    error, kind = rank.last_error, type(rank.last_error).__name__
    return Exit(
        status=1,
        what=f"left on {kind}",
        last_line=kind,
        complaint=f"{kind}: {error}" if isinstance(error, _ABOUT_A_PEER) else "",
        errors=[(kind, None)] if isinstance(error, errors.ReplayMismatch) else [],
        lacks_steps=isinstance(error, errors.DataLost),
    )


class _Launched:
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.ailments = []
        """Each is given a rank and the time of its next call."""
        self.struck = set()
        """The components that have had a fault of their own."""
        self.is_doomed = False
        """Whether a script has given a model a bug that no restart cures."""

    def start(self):
        for name in self.names:
            self.start_broker(name)
        self.launcher.begin()
        Thread(clock.Process(self.clock, "onlooker", "login"), self._note_long_absences)
        clock.until(lambda: self.ranks, 30)

    def _note_long_absences(self):
        """A rank that is cut off for half of `lost` is not at its usual pace."""
        since, severed = {}, self.network.severed
        while True:
            sleep(0.25)
            machines = set(map(self.machine, self.names))
            since = {
                rank: since.get(rank, self.clock.now)
                for rank in self.ranks.values()
                if any(severed(rank.machine, m) or severed(m, rank.machine) for m in machines)
            }
            limit = self.clock.now - self.scenario.run.lost / 2
            self.struck.update(rank.key[0] for rank, began in since.items() if began <= limit)

    def start_rank(self, key, differs=False):
        """Faults leave that to the launcher."""

    def entitled(self, rank, error):
        """A share's ranks may hear of their component's restart before their launcher does."""
        is_recalled = self.shares and "this component is being restarted" in str(error)
        return (is_recalled and self.may_restart(rank.key[0])) or super().entitled(rank, error)

    def may_restart(self, component):
        run, specs = self.records("run").run, self.scenario.run.components
        if self.beyond or run.fence > 1 or (self.struck and self.scenario.run.recovers_together):
            return True
        closed = {life.key[0] for life in self.rank_lives if life.is_closing}
        reach = set(self.struck)
        for _ in specs:
            misleading = reach & closed
            reach |= {
                name
                for name, spec in specs.items()
                if any(read.producer in misleading for read in spec.inputs.values())
            }
        return component in reach

    def _over(self):
        if self.launcher.outcome and not (self.beyond or self.is_doomed):
            raise Breach("gave up", f"{self.launcher.outcome}")
        return self.launcher.status is not None or (self.beyond and not self.troubled())

    def finish(self, seconds=200):
        if not clock.until(self._over, seconds + 2 * self.scenario.run.stalled, 0.1):
            raise Breach("hang", f"{[rank for rank in self.ranks.values() if rank.alive]} wait")
        if self.launcher.status == 0:
            super().finish(seconds)


class _Alone(_Launched, World):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._model = _Exact


class _Together(_Launched, together.Supervised):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._model = _Inexact


def once(world, key, ailment, since=0):
    """The rank meets it at its first call from that time on."""

    def strike(rank, time):
        if rank.key == key and time >= since:
            world.ailments.remove(strike)
            ailment(rank)

    world.ailments.append(strike)


def hang(world, key, since=0):
    def stand_still(_):
        world.struck.add(key[0])
        world.trouble(f"hang of {key}")()
        sleep(FOR_EVER)

    once(world, key, stand_still, since)


def crash(rank):
    rank.end_with(Exit(status=1, what="exited with status 1", last_line="ArithmeticError"))


def hide_a_crash(rank):
    """Its command gives 0, as at the end of a pipe."""
    number = rank.key[1]
    fault = {number: ("had been killed", "")}
    rank.end_with(Exit(status=0, is_ok=True, noted=[number], faults=fault))


def sicken(world, machine, seconds=FOR_EVER):
    """Every rank on it crashes at its next call, always in the same way."""
    end = world.clock.now + seconds
    world.trouble(f"sickness of {machine}")()

    def strike(rank, _):
        if rank.machine == machine and world.clock.now < end:
            crash(rank)

    world.ailments.append(strike)


class Saboteur(Nemesis):
    def strike_rank(self, end):
        faults.crash_rank(self._world, self._victim(end, Rank).key, 0)

    def strike_with_a_hang(self, end):
        """Without a limit of its own, a rank that holds up only puts is left to the user."""
        world, key = self._world, self._victim(end, Rank).key
        if world.referee.specs[key[0]].stalled and "hang" not in world.faults:
            world.faults.append("hang")
            hang(world, key)

    def strike_behind_a_pipe(self, end):
        if "hidden" not in self._world.faults:
            self._world.faults.append("hidden")
            once(self._world, self._victim(end, Rank).key, hide_a_crash)

    def strike_launcher(self, _):
        faults.pause(self._world, self._world.launcher.process, self._seconds())

    def strike_with_a_rewind(self, _):
        world = self._world
        if world.scenario.run.recovers_together and world.launcher.status is None:
            world.trouble("rewind")()
            with suppress(errors.GridlinkError):
                admin.rewind(world.folder, None)

    def strike_everything(self, _):
        """The launcher lives through it, as it does when only the brokers' machines fail."""
        if not self._world.rotted and self._world.launcher.status is None:
            faults.power_cut(self._world, self._random.random(), self._random.random() < 0.5)
