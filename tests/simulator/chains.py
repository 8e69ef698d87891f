"""Chains of jobs that recover together, and may end between two puts of the ocean."""

from random import Random

from gridlink.client import admin
from gridlink.config.cuts import cut_period, ending_at
from gridlink.config.times.periods import round_up
from tests.simulator import between, faults
from tests.simulator.clock import Breach, until
from tests.simulator.nemesis import scenario_of
from tests.simulator.scenario import OUTPUT, with_density
from tests.simulator.together import Crasher, Supervised, recovering_together


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario, random = scenario_of(seed, harsh), Random(f"chains {seed}")
    scenario = recovering_together(with_density(scenario, random) if dense else scenario, random)

    def reading():
        lags = random.choice([0, 0, 1])
        return random.choice([["hold"], random.sample(between.RULES, 2)]), lags, lags + 4

    scenario = between.seldom_put(scenario, random.choice([2, 3, 4, 5]), reading)
    between.put_in_time(scenario, random.choice([0, 1]))
    scenario.run = ending_at(scenario.run, scenario.steps)
    length = round_up(cut_period(scenario.run), scenario.steps // random.choice([2, 3, 4]))
    return _World(scenario, seed, trace, length).play(lambda world: world.chain(harsh))


class _Model(between.TimelyModel):
    def _join(self):
        until(lambda: self._world.has_job, 1e9, 0.01)
        return super()._join()

    def _step_through(self):
        link, every = self.link, self._spec.checkpoint_every
        start, end = link.restart_time, link.run.end
        self._steps(end)
        if self.key[0] == "ocean" and self._spec.outputs[OUTPUT].ahead and start < end:
            period = self._referee.period
            if end % period:  # It knows the values, and so may put them before its checkpoint.
                self._put(end + -end % period)
        if every and not end % every and start < end:
            self._checkpoint(end)
        if self.key[0] == "ocean" and link.due(OUTPUT, last := self._call(link.next_time, OUTPUT)):
            if last > end:
                raise Breach("wrong", f"{self} is to put {last}, though its job has ended at {end}")
            self._put(last)


class _World(Supervised):
    def __init__(self, scenario, seed, trace, length):
        super().__init__(scenario, seed, trace)
        self._model, self.referee = _Model, between.Chronicler(scenario, self.referee._copies)
        self._length, self.ends, self.has_job = length, [], False

    def chain(self, harsh):
        while not self.beyond and self.scenario.steps not in self.ends:
            Crasher(self).run(harsh)

    def start(self):
        """The next job."""
        self.has_job = False
        faults.down_and_up(self, 0.1) if self.ends else super().start()
        self.ends.append(
            admin.begin_job(self.folder, self._length, True, 60) or self.scenario.steps
        )
        self.has_job = True

    @property
    def end(self):
        return self.ends[-1]

    def finish(self, seconds=200):
        super().finish(seconds)
        cut = self.records("").last_cut()
        if not self.beyond and cut < self.end < self.scenario.steps:
            raise Breach("futile", f"a job has ended at {self.end}, and its last cut is {cut}")
