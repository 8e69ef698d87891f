"""The archive's cells are summed by two of the ocean's three shards."""

import pytest

from gridlink import errors
from gridlink.client import admin
from gridlink.plan import planner
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scenario import component
from tests.simulator.scripting import ARCHIVE, after, expect, holding, play
from tests.simulator.world import World
from tests.support.simulator.listening import listen, texts
from tests.support.simulator.regrid_workers import viewed

WORKERS = {"b3", "b4"}


def near_holder(world, shard):
    return world.brokers[world.placements()[shard].near.name]


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("settings", [{}, {"every": 2, "reduce": "mean"}])
def test_the_reader_has_its_rows_from_workers_alone(ranks, settings):
    def script(world):
        bundles = listen(world, m.Bundle)
        world.start()
        world.finish()
        assert {bundle.origin for bundle in bundles if bundle.shard == "b5"} == WORKERS

    World(viewed(ranks, **settings), seed=0).play(script)


@pytest.mark.parametrize("victim", ["b3", "b5"])
@pytest.mark.parametrize(
    "kind", [m.AssignCells, m.QueryCells, m.QueryReply, m.StoreSchedule, m.PullSums, m.Bundle]
)
def test_the_near_holder_of_a_worker_or_of_the_reader_dies_with_a_message_under_way(kind, victim):
    def script(world):
        with holding(world, kind) as ends:
            world.start()
            expect(lambda: ends)
            near_holder(world, victim).kill()
        world.finish()

    World(viewed(2), seed=0).play(script)


def test_a_dead_producer_is_named_though_only_a_worker_waits_for_it():
    def script(world):
        world.start()
        world.foreseen = (errors.PeerLost,)
        after(world, ("ocean", 2), "put", 5).kill()
        failures = listen(world, m.Failed)
        expect(lambda: failures, 12)
        failure = failures[0].failure
        assert (failure.kind, failure.component, failure.rank) == ("PeerLost", "ocean", 2)

    World(viewed(), seed=0).play(script)


def test_a_worker_that_plans_is_not_taken_for_unreachable():
    def script(world):
        diagnoses = listen(world, m.Diagnoses)
        with holding(world, m.QueryReply, lambda _, advice: advice.shard == "b3"):
            world.start()
            expect(lambda: any("being given its schedule" in text for text in texts(diagnoses)), 8)
        world.finish()

    World(viewed(), seed=0).play(script)


def refuse_to_plan(*_):
    raise errors.GridlinkError("the map file is unreadable")


def test_a_get_fails_while_a_worker_cannot_plan_and_not_after(monkeypatch):
    def script(world):
        world.foreseen, failures = (errors.GridlinkError,), listen(world, m.Failed)
        with monkeypatch.context() as patch:
            patch.setattr(planner, "build", refuse_to_plan)
            world.start()
            expect(lambda: world.ranks[ARCHIVE].error)
        assert {failed.failure.text for failed in failures} == {"the map file is unreadable"}
        world.finish()

    World(viewed(), seed=0).play(script)


def test_a_worker_keeps_its_weights_through_a_failover(monkeypatch):
    def story(world):
        after(world, ARCHIVE, "get", 3)
        monkeypatch.setattr(planner, "build", refuse_to_plan)
        near_holder(world, "b3").kill()

    assert not any(rank.error for rank in play(viewed(), story).ranks.values())


def test_the_workers_of_a_guest_are_dismissed_when_it_is_detached():
    def workers(world):
        return [s for s in ("b3", "b4", "b5") if "guest.in" in role(world, s).workers]

    def role(world, shard):
        return near_holder(world, shard).node.replicas[shard].role

    def story(world):
        after(world, ARCHIVE, "get", 1)
        world.start_rank(("guest", 0))
        expect(lambda: len(workers(world)) > 1)
        world.foreseen = (errors.StepReleased,)
        admin.detach(world.folder, "guest")
        sleep(1)
        assert not workers(world)

    play(viewed(guest=component(1, "ocean", produces=False)), story)
