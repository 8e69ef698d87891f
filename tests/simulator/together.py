"""Runs with `recover = "together"`, whose models put other values in every life."""

from contextlib import suppress
from itertools import product
from random import Random

import numpy as np
from msgspec.structs import replace

from gridlink import errors
from gridlink.client import admin
from gridlink.config.times.periods import due_times
from gridlink.wire.records import RESTARTING
from tests.simulator.clock import Breach, Process, Thread, sleep
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.referee import Referee, _regridded
from tests.simulator.scenario import FIELD, OUTPUT, UNREAD, with_density
from tests.simulator.world import World


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario = scenario_of(seed, harsh)
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    world = Supervised(recovering_together(scenario, Random(f"together {seed}")), seed, trace)
    return world.play(lambda world: Crasher(world).run(harsh))


def recovering_together(scenario, random):
    def changed(spec):
        every = spec.checkpoint_every or random.choice([1, 2, 3]) * bool(spec.outputs)
        return replace(spec, checkpoint_every=every, replay="together")

    components = {name: changed(spec) for name, spec in scenario.run.components.items()}
    kept = random.choice([1, 2])
    scenario.run = replace(scenario.run, components=components, keep_checkpoints=kept)
    scenario.guest, scenario.steps = None, scenario.steps + 6
    return scenario


def history_of(time, rewinds):
    """In which the puts at this time were made, for one who has seen these rewinds."""
    return max((number + 1 for number, cut in enumerate(rewinds) if cut <= time), default=0)


class Historian(Referee):
    """A piece is (*rank, time, history)."""

    def __init__(self, scenario, copies):
        super().__init__(scenario, copies)
        self.told = 0
        """The latest `restart_time` that a model has seen. It has removed its earlier files."""

    def joined(self, rank, generation, restart_time, before):
        models = [r for n, s in self.specs.items() if s.checkpoint_every for r in self._ranks(n)]
        if restart_time and not all(restart_time in self._marks[other] for other in models):
            raise Breach("checkpoint", f"{rank} restarts at {restart_time}, which is no cut")

    def starts(self, rank):
        """Its restart files stay."""

    def offers_checkpoint(self, rank, time):
        self._marks[rank].add(time)

    def checkpointed(self, rank, time, generation=None):
        """`told` knows what is complete."""

    def standing(self):
        return set(self._stands)

    def has_put(self, piece, variant):
        self._settle(piece, variant)

    def has_got(self, reader, frame, rewinds):
        coupling, needs, values = self.readers[reader], self.needs(reader), frame[FIELD]
        last = frame.time - coupling.input.lag
        first = frame.time - coupling.input.every - coupling.input.lag + 1
        steps = range(first if coupling.reduced else last, last + 1)
        pieces = [(*rank, t, history_of(t, rewinds)) for t in steps for rank in needs]
        shares = np.hstack([np.empty((len(values), 0)), *needs.values()])
        for variants in product(*(self._candidates(piece, True) for piece in pieces)):
            chosen = dict(zip(pieces, variants, strict=True))
            puts = np.concatenate([[], *(self._offered[p][v] for p, v in chosen.items())])
            wanted, _ = _regridded(puts.reshape(len(steps), -1), shares, coupling.input.reduce)
            if abs(values.filled(-1) - wanted).max() < 1e-11:
                for piece, variant in chosen.items():
                    self._settle(piece, variant)
                return self.made[reader].add((frame.time, history_of(last, rewinds)))
        raise Breach("wrong", f"{reader} at {frame.time} got {values}, not of history {rewinds}")

    def history_of_get(self, reader, time, rewinds):
        return history_of(time - self.readers[reader].input.lag, rewinds)

    def require_every_read(self, until, rewinds):
        for reader, coupling in self.readers.items():
            for time in due_times(coupling.input.every, coupling.first, until):
                if (time, self.history_of_get(reader, time, rewinds)) not in self.made[reader]:
                    raise Breach("skipped", f"{reader} never got {time} of history {rewinds}")

    def resumes_gets(self, reader, time):
        """`require_every_read` knows the history."""


class Inexact(Rank):
    def __init__(self, world, key, _):
        self.history = world.records("run").run.history
        self._told, self._standing = world.referee.told, world.referee.standing()
        super().__init__(world, key, world.random.getrandbits(30))

    def _join(self):
        link = super()._join()
        self.history, begin = len(link.rewinds), link.restart_time
        if self._spec.checkpoint_every and begin < self._told:
            raise Breach("checkpoint", f"{self} restarts at {begin}, and {self._told} was told")
        if (*self.key, begin, history_of(begin, link.rewinds)) in self._standing:
            raise Breach("replaced", f"{self} may put {begin} again in one history")
        return link

    def _step_through(self):
        self._steps(self._world.scenario.steps)

    def _steps(self, end):
        link, scenario, every = self.link, self._world.scenario, self._spec.checkpoint_every
        start = link.restart_time
        firsts = {n: start if every else self._call(link.next_time, n) for n in self._spec.inputs}
        for time in range(start, end):
            if every and time % every == 0 and time > start:
                self._checkpoint(time)
            self._perhaps_redeem()
            self._referee.told = max(self._call(lambda: link.restart_time), self._referee.told)
            if self._spec.outputs:
                self._put(time)
            if UNREAD in self._spec.outputs:
                self._put_unread(time)
            for name, first in firsts.items():
                if time >= first and link.due(name, time):
                    frame = self._call(link.get, name, time)
                    self._referee.has_got((*self.key, name), frame, link.rewinds)
                    self._world.happened(self, "get", time)
            sleep(self._random.uniform(0, 2 * scenario.pace))

    def _put(self, time):
        piece = *self.key, time, history_of(time, self.link.rewinds)
        put = self._random.choice([self.link.put, self._put_early])
        self._call(put, OUTPUT, time, {FIELD: self._referee.offers(piece, self._variant)})
        self._referee.has_put(piece, self._variant)
        self._world.happened(self, "put", time)


class Supervised(World):
    """A rank that is refused, or finds steps lost, has the run rewound, as by `gridlink run`."""

    def __init__(self, scenario, seed, trace=None):
        super().__init__(scenario, seed, trace, Inexact)
        self.referee = Historian(scenario, self.referee._copies)
        self.abandoned = -1
        """The last history that the run has to leave."""

    def start(self):
        super().start()
        Thread(Process(self.clock, "supervisor", "login"), self._supervise)

    def _supervise(self):
        while True:
            sleep(0.1)
            if self.abandoned == (history := self.records("run").run.history):
                if history >= 2 * len(self.faults):
                    raise Breach("rewinds", f"{history} have not mended {len(self.faults)} faults")
                with suppress(errors.Timeout, errors.PeerLost, errors.RunStopped):
                    admin.rewind(self.folder, None, history)
            elif not (self.beyond or self.folder.stopped):
                for key, rank in self.ranks.items():
                    if rank.error or (rank.finished and rank.history < history):
                        self.start_rank(key)

    def _over(self):
        ranks, history = self.ranks.values(), self.records("run").run.history
        if self.beyond:
            return not any(rank.alive for rank in ranks)
        finished = all(rank.finished and rank.history == history for rank in ranks)
        if finished and any(placement.lost for placement in self.placements().values()):
            self.abandoned = history  # as the next job would
        return finished and self.abandoned < history and self.whole()

    @property
    def end(self):
        return self.scenario.steps

    def finish(self, seconds=200):
        super().finish(seconds)
        if not self.beyond:
            self.referee.require_every_read(self.end, self.records("run").run.rewinds)

    def entitled(self, rank, error):
        """No fault of one broker, and none of the archiver, may cost a rollback."""
        rewound = rank.history < self.records("run").run.history
        if isinstance(error, errors.ReplayMismatch):
            lives = [life for life in self.rank_lives if life.key == rank.key]
            entitled = len(lives) > 1 or self.referee.amnesia or self.beyond
        else:
            entitled = rewound and (
                isinstance(error, errors.RunStopped) or RESTARTING.text in str(error)
            )
        if isinstance(error, errors.ReplayMismatch | errors.DataLost) and not self.beyond:
            self.abandoned = max(self.abandoned, rank.history)
        return bool(entitled) or super().entitled(rank, error)


def crash_model(world, key):
    """The supervisor sees it at once, and the other ranks run on meanwhile."""
    rank = world.ranks[key]
    world.trouble(f"crash of {rank}")()
    rank.kill()
    rank.error, world.abandoned = SystemExit, world.records("run").run.history


def lose_both_copies(world, shard, seconds):
    """Both holders crash, and their disks stay."""
    over, names = world.trouble(f"both of {shard}"), world.placements()[shard].holders
    for name in (holder.name for holder in names):
        world.brokers[name].kill()
        world.disks[name].lose_power()
    world.referee.amnesia.add(world.records("run").run.generation)
    world.foreseen = errors.DataLost, errors.RunStopped
    sleep(seconds)
    for holder in names:
        world.start_broker(holder.name)
    over()


class Crasher(Nemesis):
    def strike_model(self, end):
        rank = self._victim(end, Rank)
        if rank.alive and self._world.referee.specs[rank.key[0]].checkpoint_every:
            crash_model(self._world, rank.key)

    def strike_both_holders(self, _):
        world = self._world
        if world.placements() and world.calm and self._spared() and not world.spoiled:
            lose_both_copies(world, self._random.choice([*world.placements()]), self._seconds())
