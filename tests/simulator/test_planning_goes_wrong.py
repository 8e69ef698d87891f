"""A wait for a schedule ends in a frame or in an error."""

import pytest

from gridlink import errors
from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.exchange.regrid_worker import RegridWorker
from gridlink.broker.planning.plan_job import PlanJob
from gridlink.wire import messages as m
from tests.simulator.scripting import expect
from tests.simulator.test_large_runs import listen
from tests.simulator.test_regrid_workers import viewed
from tests.simulator.world import World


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
