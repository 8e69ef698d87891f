"""Models that also do what is rare or refused, and faults that outlast the timeouts."""

from contextlib import suppress
from random import Random

from gridlink import errors
from gridlink.client import admin
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.foreign import crash_onto, disks_of_another_run
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT, OUTPUT, with_density, with_long_intervals, with_variety
from tests.simulator.world import RECOVERY, World

_VERDICT = 10
"""Seconds in which a call fails, once its cause is due."""
_FENCED = errors.RunStopped, errors.DataLost
"""A rank that ended with its generation has not joined the next, so `stalled` applies."""
_OF_MACHINES = "broker", "gently", "network", "connection", "store", "with_suspicion"


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario = with_variety(scenario_of(seed, harsh), Random(f"variety {seed}"))
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    if not dense and Random(f"length {seed}").random() < 0.1:
        scenario = with_long_intervals(scenario, Random(f"intervals {seed}"))
    left_behind = disks_of_another_run(scenario) if Random(f"disks {seed}").random() < 0.1 else {}
    world = World(scenario, seed, trace, Wayward)
    return world.play(lambda world: Tempter(world, left_behind).run(harsh))


class _Leaving(SystemExit):
    """Leaves the `with` block as `sys.exit(0)` does."""


class Wayward(Rank):
    whim = None
    """What it does after its next get."""
    attempt = None
    """The call that it is in: its name, its arguments, and when it was last tried."""
    blamed = None
    """When its last `PeerLost` came, and the rank that that named."""
    greedy_until = -1.0
    deadlock = None
    """The root cause of its last `Deadlock`."""

    def _live(self):
        self._ahead = set()
        try:
            super()._live()
        except _Leaving:
            self.kill(abruptly=False)
        except errors.GridlinkError as error:
            raise Breach("error", repr(error)) from error

    def _first_get(self, name):
        first, referee = super()._first_get(name), self._referee
        coupling, reader = self.link.couplings[name], (*self.key, name)
        every, first = coupling.input.every, max(coupling.round_up(first), coupling.first)
        if referee.amnesia or referee.has_forgotten or self.key[0] == "guest":
            return first
        if self._random.random() < 0.5:
            self._try_to_skip(name, max(first, referee.asked[reader]) + 3 * every)
        earlier = range(first - self._random.randrange(4) * every, first, every)
        if earlier and set(earlier) <= referee.made[reader]:
            try:
                self._get(name, earlier[0])
            except errors.StepReleased:
                return first
            for time in earlier[1:]:
                self._get(name, time)
        return first

    def _try_to_skip(self, name, time):
        if not self._referee.may_skip((*self.key, name)):
            with suppress(errors.UsageError):
                self._call(self.link.get, name, time)
                raise Breach("skipped", f"{self} was allowed to begin {name} at {time}")

    def _get(self, name, time):
        if (name, time) not in self._ahead:
            super()._get(name, time)
            if self.whim and name == INPUT:
                whim, self.whim = self.whim, None
                whim(time)

    def leave(self, _):
        """It closes, and its next job begins later."""
        self._referee.closes(self.key)
        self.link.close()
        faults.restart_later(self._world, self, self._random.choice([0, 0.1, 1, 3]))
        raise _Leaving

    def read_on(self, time):
        """It puts nothing until its gets have ended in a deadlock."""
        every = self.link.couplings[INPUT].input.every
        self.greedy_until = float("inf")
        self._world.faults.append("greed")
        with suppress(errors.Deadlock):
            for later in range(time + every, self._world.scenario.steps, every):
                super()._get(INPUT, later)
                self._ahead.add((INPUT, later))
        self.greedy_until = self.now()

    def _call(self, function, *arguments):
        def attempt():
            self.attempt = function.__name__, arguments, self.now()
            try:
                return function(*arguments)
            except errors.PeerLost as error:
                self.blamed = self.now(), (error.component, error.rank)
                raise
            finally:
                self.attempt = None

        while True:
            try:
                return super()._call(attempt)
            except (errors.PeerStalled, errors.Deadlock) as error:
                if self.superseded or self._world.beyond or self.greedy_until > self.now():
                    raise
                self._judge(error)
                self._world.happened(self, type(error).__name__, str(error))
                sleep(0.5)

    def _judge(self, error):
        if isinstance(error, errors.Deadlock):
            ranks = self._world.rank_lives
            last = max(min(rank.greedy_until, rank.ended) for rank in ranks)
            fresh = last >= 0 and (self.now() < last + RECOVERY or self._world.troubled())
            cause, current = (error.component, error.rank, error.time), self._world.ranks.values()
            # A rank that left on it passes it on, until that rank is started again.
            if fresh or any(r.deadlock == cause and r.error is errors.Deadlock for r in current):
                self.deadlock = cause
                return
        super()._judge(error)

    ended = float("inf")

    def kill(self, abruptly=True):
        self.ended = min(self.ended, self.now())
        super().kill(abruptly)


class Tempter(Nemesis):
    def __init__(self, world, foreign_disks):
        super().__init__(world)
        self._foreign_disks = foreign_disks
        self._kinds += [self._strike_with_a_foreign_disk] * 3 * bool(foreign_disks)

    def _strike_with_a_foreign_disk(self, end):
        begun = self._world.records("run").run.identity.run  # or else it would be that other run
        if begun and self._spared() and (name := self._expendable(end)) in self._foreign_disks:
            crash_onto(self._world, name, self._foreign_disks[name], self._seconds())

    def strike_with_a_move(self, end):
        """The rank starts again on another machine."""
        world, rank = self._world, self._victim(end, Rank)
        if rank.alive:
            world.scenario.homes[rank.key] = self._random.choice(world.names)
            faults.crash_rank(world, rank.key, self._seconds(), self._differs())

    def strike_with_a_close(self, _):
        specs = self._world.referee.specs
        if ranks := [
            rank
            for (name, _), rank in self._world.ranks.items()
            if not (specs[name].outputs or specs[name].checkpoint_every)
        ]:
            rank = self._random.choice(ranks)
            rank.whim = rank.leave

    def strike_with_greed(self, _):
        world = self._world
        if INPUT in world.referee.specs["ocean"].inputs:
            rank = self._producer()
            rank.whim = rank.read_on

    def strike_with_a_detach(self, _):
        world = self._world
        if self._random.random() < 0.3:
            world.referee.drops("archive")
            world.detached.add("archive")
            world.faults.append("detach")
            with suppress(errors.Timeout):
                admin.detach(world.folder, "archive", 30)

    def strike_for_long(self, end):
        """A rank stays dead while machines fail, and until every wait for it must have ended."""
        world, rank = self._world, self._victim(end, Rank)
        if not (rank.alive and rank.link) or "abandon" in world.faults:
            return
        over = world.trouble(f"abandon {rank}")
        rank.kill()
        calm = self._outlast(world.scenario.run.lost)
        absent = any(other.error in _FENCED for other in world.ranks.values())
        absent |= rank.generation <= world.fenced  # It was killed before it could hear so.
        if world.ranks[rank.key] is rank and not (world.beyond or absent):
            self._require_answers(calm)
        faults.restart_later(world, rank, 0)
        over()

    def _outlast(self, timeout):
        """Returns the time from which all machines were well."""
        for _ in range(self._random.randrange(4)):
            kind = getattr(self, f"strike_{self._random.choice(_OF_MACHINES)}")
            kind(self._next_moment(timeout / 4))
        sleep(max(0, self._healed_at - self._world.clock.now) + RECOVERY)
        until(self._world.whole, timeout, 0.5)
        calm = self._world.clock.now
        sleep(timeout + 2 * _VERDICT)
        return calm

    def _require_answers(self, calm):
        world, now = self._world, self._world.clock.now
        for rank in (rank for rank in world.ranks.values() if rank.alive):
            name, arguments, began = rank.attempt or ("", (), now)
            past_the_end = name in ("get", "_get_into") and arguments[1] >= world.scenario.steps
            if now - began > _VERDICT and not past_the_end:
                raise Breach("unanswered", f"{rank} is in {name}{arguments[:2]} since {began:.1f}")
            at, key = rank.blamed or (0, None)
            if at > calm + _VERDICT and (key not in world.ranks or world.ranks[key].alive):
                raise Breach("blame", f"{rank} was told at {at:.1f} that {key} is lost")

    def _producer(self):
        world = self._world
        return self._random.choice(
            [r for key, r in world.ranks.items() if OUTPUT in world.referee.specs[key[0]].outputs]
        )
