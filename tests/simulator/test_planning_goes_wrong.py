"""A wait for a schedule ends in a frame or in an error."""

from dataclasses import replace
from unittest.mock import patch

import pytest

from gridlink import errors
from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.exchange.regrid_worker import RegridWorker
from gridlink.broker.planning import budget_job
from gridlink.broker.planning.plan_job import PlanJob
from gridlink.plan import cell_query
from gridlink.wire import messages as m
from tests.simulator.scripting import expect
from tests.simulator.world import World
from tests.support.simulator.listening import listen
from tests.support.simulator.regrid_workers import viewed


@pytest.mark.parametrize(
    ("owner", "step"),
    [
        (RegridWorker, "_begin"),
        (ReadServer, "_begin"),
        (PlanJob, "__init__"),
        (PlanJob, "_offload"),
        (PlanJob, "_build"),
        (PlanJob, "_tile_built"),
    ],
)
def test_an_exception_in_a_step_of_planning_fails_the_get(monkeypatch, owner, step):
    def stumble(*_):
        raise ValueError("a mistake")

    def script(world):
        failures = listen(world, m.Failed)
        world.foreseen = (errors.GridlinkError,)
        world.start()
        expect(lambda: failures)
        assert "planning failed in a broker: ValueError('a mistake')" in failures[0].failure.text

    monkeypatch.setattr(owner, step, stumble)
    World(viewed(), seed=0).play(script)


def test_a_budget_that_a_producer_failed_to_plan_is_planned_at_a_later_get(monkeypatch):
    def stumble(*_):
        raise errors.GridlinkError("a passing cause")

    def script(world):
        failures = listen(world, m.Failed)
        world.foreseen = (errors.GridlinkError,)
        with patch.object(budget_job, "own_routes", stumble):
            world.start()
            expect(lambda: failures)
        assert "a passing cause" in failures[0].failure.text
        placements = world.placements()
        world.finish()
        assert world.placements() == placements

    monkeypatch.setattr(cell_query, "MOST_FOR_A_BUDGET", 0)
    scenario = replace(viewed(2, budget=True), as_if_large=False)
    scenario.homes["archive", 1] = "b6"
    World(scenario, seed=0).play(script)
