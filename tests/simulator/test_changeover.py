"""A job with other weights follows one that stopped between checkpoints, and something fails.

The first job's weights take each cell from its nearest source, and so need fewer producer ranks.
"""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from gridlink.broker.planning.plan_job import PlanJob
from gridlink.cluster import changeover
from gridlink.plan import vectors_and_totals, weighting
from gridlink.wire import messages as m
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import FAULTS, STEPS
from tests.support.simulator.changeover import Upgrade
from tests.support.simulator.listening import listen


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
