"""A job with other weights follows one that stopped between checkpoints, and something fails.

The first job's weights take each cell from its nearest source, and so need fewer producer ranks.
"""

from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from gridlink.broker.planning.plan_job import PlanJob
from gridlink.cluster import changeover
from gridlink.config.spec import RunSpec
from gridlink.plan import vectors_and_totals, weighting
from gridlink.wire import messages as m
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import FAULTS, STEPS, Experiment, Model
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Geometry, Scenario, component
from tests.simulator.test_large_runs import listen
from tests.simulator.world import World


@contextmanager
def release(age, method):
    """As a release so many revisions ago, whose weights were of this method."""
    revision, weights = vectors_and_totals.todays_revision() - age, weighting.weights
    with (
        patch.object(vectors_and_totals, "_REVISION", revision),
        patch.object(vectors_and_totals, "_BOUNDED", revision),
        patch.object(weighting, "weights", lambda _, *cells, **how: weights(method, *cells, **how)),
    ):
        yield


class Reader(Model):
    """Each cell of the ocean has the square of its number, so a frame shows its weights."""

    def _step_through(self, link, rewinds):
        geometry, every = self._world.scenario.geometry, link.spec.checkpoint_every
        self.history, cells = (
            len(rewinds),
            geometry.cells(self.key[0], link.spec.ranks, self.key[1]),
        )
        for self.time in range(link.restart_time if every else link.next_time(INPUT), STEPS):
            if (self.key[0], self.time) == ("air", self._world.air_stops_at):
                sleep(1e9)
            if every and not self.time % every:
                link.checkpoint(self.time)
            if link.spec.outputs:
                link.put(OUTPUT, self.time, {FIELD: self._field(cells)})
            elif link.due(INPUT, self.time):
                frame = link.get(INPUT, self.time)
                self._world.note_read(self, rewinds, *self._judge(frame, cells))
            self.steps += 1
            sleep(0.02 * (1 + 2 * self.key[1]) if self.key[0] == "archive" else 0.02)

    def _field(self, cells):
        return cells**2.0 + self.time

    def _judge(self, frame, cells):
        """The values that a replay must repeat, and whether they are those of today's release."""
        shares = self._world.scenario.geometry.weights("ocean", self.key[0])[cells]
        values = frame[FIELD].filled(np.nan) - frame.window[1]
        return values, np.allclose(values, shares @ np.arange(shares.shape[1]) ** 2)


class Upgrade(Experiment):
    def __init__(self, durability, seed, as_if_large=False, model=Reader):
        air = component(2, "ocean", False, checkpoint_every=4, lag=1, delivery="direct")
        components = {
            "ocean": component(4, checkpoint_every=4),
            "air": replace(air, replay="exact"),
            "archive": component(2, "ocean", False, max_behind=4, delivery="bundled"),
        }
        homes = {("ocean", rank): f"b{rank}" for rank in range(4)}
        homes |= {(name, rank): f"b{4 + rank}" for name in ("air", "archive") for rank in (0, 1)}
        run = RunSpec(components=components, durability=durability, lost=8.0, keep_checkpoints=5)
        geometry = Geometry(fineness=5 if as_if_large else 1)
        scenario = Scenario(run, homes, 6, as_if_large=as_if_large, geometry=geometry)
        World.__init__(self, scenario, seed, model=model)
        self.carryovers, self._bits, self.has_todays = {}, {}, {}

    def note_read(self, rank, rewinds, values, is_todays):
        lag = self.scenario.run.components[rank.key[0]].inputs[INPUT].lag
        history = max((n + 1 for n, cut in enumerate(rewinds) if cut <= rank.time), default=0)
        read = rank.key[0], history, rank.time
        if self.has_todays.setdefault(read, is_todays) != is_todays:
            raise Breach("weights", f"{rank} and another made t={rank.time} with both")
        if self._bits.setdefault((*read, rank.key[1]), values.tobytes()) != values.tobytes():
            raise Breach("weights", f"{rank} had other bits of the put at t={rank.time - lag}")

    def reads(self, name, todays, history=0):
        made = self.has_todays.items()
        return sorted(t for (*of, t), each in made if (*of, each) == (name, history, todays))

    def job(self, end):
        """It is stopped when the air has made the reads before `end`, and every shard a plan."""
        self.air_stops_at = end
        self.start()
        assert until(lambda: self.ranks["air", 0].time == end, 60, 0.005)
        assert until(lambda: all(rank.steps > 1 for rank in self.ranks.values()), 60, 0.005)
        self.stop()
        self.air_stops_at = None

    def upgrade(self, cut=None):
        for name in self.names:
            self.start_broker(name)
        self.in_background(cut)

    def strike(self, fault, kind, count):
        """At the `count`th message of this kind, if there are so many."""
        ends = []
        self.network.taps.append(lambda end, sent: isinstance(sent, kind) and ends.append(end))
        if until(lambda: len(ends) > count, 10, 0.001):
            self._strike(fault, ends[count])
        return len(ends) > count

    def end(self, history=0):
        ranks = self.ranks.values()
        if not until(lambda: all(r.finished and r.history == history for r in ranks), 200):
            raise Breach("hang", f"{[rank for rank in ranks if not rank.finished]} wait")
        for name in "air", "archive":
            old, new = (self.reads(name, todays, history) for todays in (False, True))
            assert max(old, default=-1) < min(new)


MOMENTS = [
    (m.StoreSchedule, 1),
    (m.QueryKept, 1),
    *((m.ReportWeights, count) for count in (0, 3)),
    *((m.Schedule, count) for count in (0, 3, 5)),
]


@pytest.mark.parametrize(
    ("durability", "large"), [("auto", False), ("disk", False), ("auto", True)]
)
@pytest.mark.parametrize("fault", FAULTS)
def test_no_fault_gives_a_read_both_weights_or_keeps_the_old_ones(fault, durability, large):
    for seed, moment in enumerate(MOMENTS):

        def script(world, moment=moment):
            with release(1, "nearest"):
                world.job(7)
            world.upgrade()
            assert world.strike(fault, *moment)
            world.end()

        Upgrade(durability, seed, large).play(script)


def test_regrid_workers_serve_both_plans():
    def script(world):
        with release(1, "nearest"):
            world.job(7)
        pulls = listen(world, m.PullSums)
        world.upgrade(), world.end()
        assert len({pull.coupling for pull in pulls if "archive" in pull.coupling}) == 2

    Upgrade("auto", 0, as_if_large=True).play(script)


def test_a_replay_has_the_weights_of_each_release_that_made_its_reads():
    def script(world):
        with release(2, "nearest"):
            world.job(5)
        with release(1, "bilinear"):
            world.job(7)
        pulls = listen(world, m.Pull)
        world.upgrade(), world.end()
        assert len({pull.coupling for pull in pulls if "air" in pull.coupling}) == 3

    Upgrade("auto", 0).play(script)


@pytest.mark.parametrize("has_changed_over", [False, True])
def test_the_reads_after_a_rewinds_cut_have_todays(has_changed_over):
    def script(world):
        with release(1, "nearest"):
            world.job(7)
        if has_changed_over:
            world.job(11)
        world.upgrade(cut=4), world.end(history=1)
        assert world.reads("air", True, history=1) == [*range(4, STEPS)]

    Upgrade("auto", 0).play(script)


def test_a_plan_that_the_earlier_release_stores_after_todays_serves_its_reads():
    def script(world):
        review = PlanJob.review
        with (
            release(1, "nearest"),
            patch.object(PlanJob, "review", lambda job: job._epoch.shard == "b5" or review(job)),
        ):
            world.air_stops_at = 0
            world.start()
            assert until(lambda: world.ranks["archive", 0].steps > 1, 60, 0.005)
            world.stop()
        for age, method, awaited in (0, "conservative", "b4"), (1, "nearest", "b5"):
            with release(age, method):
                stored = listen(world, m.StoreSchedule)
                for name in world.names:
                    world.start_broker(name)
                sleep(20)
                assert {awaited, "b5"} == {each.shard for each in stored}
                world.stop()
        world.air_stops_at = None
        world.upgrade(), world.end()

    Upgrade("auto", 0).play(script)


def test_a_changeover_that_came_too_soon_would_be_noticed(monkeypatch):
    def script(world):
        with release(1, "nearest"):
            world.job(7)
        world.upgrade(), world.end()

    monkeypatch.setattr(changeover, "_first_new_read", lambda *_: 0)
    with pytest.raises(Breach, match=r"weights|StepReleased"):
        Upgrade("auto", 0).play(script)
