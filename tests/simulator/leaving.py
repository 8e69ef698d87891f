"""Runs that recover together, while the archive's ranks detach one by one and a guest reads."""

from contextlib import suppress
from random import Random

from msgspec.structs import replace

from gridlink import errors
from gridlink.config.times.periods import due_times
from tests.simulator.clock import Breach, sleep
from tests.simulator.nemesis import scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT, component, with_density
from tests.simulator.together import (
    Crasher,
    Historian,
    Inexact,
    Supervised,
    history_of,
    recovering_together,
)

GUEST = "guest", 0


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario, random = scenario_of(seed, harsh), Random(f"leaving {seed}")
    scenario = recovering_together(with_density(scenario, random) if dense else scenario, random)
    specs = scenario.run.components
    specs["archive"] = replace(specs["archive"], checkpoint_every=random.choice([0, 1, 2]))
    reads = random.choice([{}, {"every": 2, "lag": 1, "reduce": "mean"}])
    scenario.guest = component(1, "air", produces=False, **reads)
    return _World(scenario, seed, trace).play(lambda world: Crasher(world).run(harsh))


class _Referee(Historian):
    def __init__(self, scenario, copies, random):
        super().__init__(scenario, copies)
        times = {rank: random.randint(1, scenario.steps // 3) for rank in self._ranks("archive")}
        self.plans = {rank: (time, time + random.randint(0, 4)) for rank, time in times.items()}
        """When each rank of the archive detaches, and when it closes."""
        self.left, self.have_asked = set(), set()
        self.guests = {}
        """The first read under each name. A guest that was dropped comes back under another."""

    def joined(self, rank, generation, restart_time, before):
        models = [*self._ranks("ocean"), *self._ranks("air")]
        cuts = {0}.union(set.intersection(*(self._marks[other] for other in models)))
        lacking = {other for other in self.plans if restart_time not in {0, *self._marks[other]}}
        staying = lacking - (self._closing & self.have_asked)
        takes_checkpoints = self.specs["archive"].checkpoint_every
        if takes_checkpoints and staying and not self.have_asked >= self.plans.keys():
            raise Breach("checkpoint", f"{rank} restarts at {restart_time}, which {staying} lack")
        if rank in lacking or (rank in self.plans and staying):
            raise Breach("checkpoint", f"{rank} restarts at {restart_time}, which it has not saved")
        has_left = self.have_asked >= self.plans.keys() or rank in self._closing & self.have_asked
        is_left_behind = rank in self.plans and has_left and restart_time <= max(cuts)
        if restart_time not in cuts and not is_left_behind:
            raise Breach("checkpoint", f"{rank} restarts at {restart_time}, which is no cut")

    def has_got(self, reader, frame, rewinds):
        """A rank that reads again is no longer excused by its earlier detach and close."""
        super().has_got(reader, frame, rewinds)
        if reader[:2] in self.plans:
            self.have_asked.discard(reader[:2]), self._closing.discard(reader[:2])

    def require_every_read(self, until, rewinds):
        for reader, coupling in self.readers.items():
            first = [*self.guests.values()][-1] if reader[:2] == GUEST else coupling.first
            end, _ = self.plans.get(reader[:2], (until, until))
            for time in due_times(coupling.input.every, first, end):
                if (time, history_of(time - coupling.input.lag, rewinds)) not in self.made[reader]:
                    raise Breach("skipped", f"{reader} never got {time} of history {rewinds}")


class _Model(Inexact):
    def _join(self):
        if self._spec.outputs:
            return super()._join()
        self.history = len((link := Rank._join(self)).rewinds)
        return link

    def _step_through(self):
        if self._spec.outputs:
            return super()._step_through()
        try:
            self._read_and_leave()
        except errors.StepReleased:  # `gridlink run` would not have started it again.
            referee = self._referee
            is_final = self.key in referee.have_asked and not self._spec.checkpoint_every
            if self.key == GUEST or not (is_final or referee.left >= referee.plans.keys()):
                raise
        self._referee.left |= {self.key} - {GUEST}

    def _read_and_leave(self):
        link, scenario, every = self.link, self._world.scenario, self._spec.checkpoint_every
        detaches, closes = self._referee.plans.get(self.key, (scenario.steps, scenario.steps - 1))
        start, firsts = link.restart_time, {}
        with suppress(errors.StepReleased):  # An earlier life's detach stands.
            firsts = {n: start if every else self._call(link.next_time, n) for n in link.couplings}
        if self.key == GUEST:
            self._referee.guests.setdefault(link.component, self._call(link.next_time, INPUT))
        for time in range(start, closes + 1):
            if time == max(start, detaches):
                self._referee.have_asked.add(self.key)
                self._call(link.detach)
            if every and time % every == 0 and time > start:
                self._checkpoint(time)
            for name, first in firsts.items():
                if first <= time < detaches and link.due(name, time):
                    frame = self._call(link.get, name, time)
                    self._referee.has_got((*self.key, name), frame, link.rewinds)
                    self._world.happened(self, "get", time)
            sleep(self._random.uniform(0, scenario.pace))


class _World(Supervised):
    def __init__(self, scenario, seed, trace):
        super().__init__(scenario, seed, trace)
        self._model, self.referee = _Model, _Referee(scenario, self.referee._copies, self.random)

    def await_close(self, rank):
        """The archive's ranks close one by one."""
        if rank.key not in self.referee.plans:
            super().await_close(rank)

    def finish(self, seconds=200):
        if GUEST not in self.ranks:  # It starts after the first fault, and the run ended before.
            readers = self.referee.readers.items()
            self.referee.readers = {key: each for key, each in readers if key[:2] != GUEST}
        super().finish(seconds)
