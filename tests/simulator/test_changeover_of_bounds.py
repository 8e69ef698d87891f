"""A job that bounds its means follows one of 0.7.0, which stopped between checkpoints.

The ocean puts one constant, so a read is bounded if it has that constant to the bit.
"""

from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest

from gridlink.broker.planning import plan_loader
from gridlink.plan import vectors_and_totals
from gridlink.regrid.sparse_operator import Arithmetic
from gridlink.wire import messages as m
from tests.simulator.clock import Breach
from tests.simulator.histories import FAULTS
from tests.simulator.scenario import FIELD, INPUT, Geometry
from tests.support.simulator.changeover import Reader, Upgrade
from tests.support.simulator.listening import listen

CONSTANT = -1.8


@contextmanager
def without_bounds():
    with (
        patch.object(vectors_and_totals, "_BOUNDED", vectors_and_totals.todays_revision()),
        patch.object(Arithmetic, "of_plan", lambda self, _: self._replace(bounded=False)),
    ):
        yield


class OfAConstant(Reader):
    def _field(self, cells):
        return np.full(len(cells), CONSTANT)

    def _judge(self, frame, cells):
        values = frame[FIELD].filled(np.nan)
        assert np.allclose(values, CONSTANT)
        return values, bool((values == CONSTANT).all())


def upgrade(durability, seed, large):
    world = Upgrade(durability, seed, large, model=OfAConstant)
    world.scenario.geometry = Geometry(fineness=5)
    return world


@pytest.mark.parametrize(("durability", "large"), [("disk", False), ("auto", True)])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_replay_keeps_its_round_off_whatever_fails(fault, durability, large):
    moments = (m.QueryKept, 1), (m.ReportWeights, 0), (m.ReportWeights, 3), (m.Schedule, 3)
    for seed, moment in enumerate(moments):

        def script(world, moment=moment):
            with without_bounds():
                world.job(7)
            pulls = listen(world, m.PullSums)
            world.upgrade()
            assert world.strike(fault, *moment)
            world.end()
            # The air did not close, so it may have made the read at t=7. After a power cut, it
            # may have read as far as the ocean may be ahead, for all that its shards know.
            ahead = world.scenario.run.components["air"].inputs[INPUT].max_behind
            latest = 7 + ahead if fault == "power cut" else 8
            assert 8 <= world.reads("air", todays=True)[0] <= latest
            assert bool(pulls) == large

        upgrade(durability, seed, large).play(script)


def test_a_replay_that_was_bounded_would_be_noticed(monkeypatch):
    def script(world):
        with without_bounds():
            world.job(7)
        world.upgrade(), world.end()

    monkeypatch.setattr(plan_loader, "first_bounded", lambda *_: 0)
    with pytest.raises(Breach, match="weights"):
        upgrade("auto", 0, False).play(script)
