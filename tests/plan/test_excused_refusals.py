"""An input that 0.4.0 had planned is planned again, though a new one would be refused."""

from functools import partial

import numpy as np
import pytest

import gridlink
from gridlink.plan import planner
from tests.support.plan.exchange import Exchange, couple, globe
from tests.support.plan.maps import RUNOFF, dense, saved


@pytest.fixture
def excused(monkeypatch):
    found = []
    monkeypatch.setattr(planner, "build", partial(planner.build, excused=found))
    return found


def test_a_total_through_a_map_that_does_not_conserve(tmp_path, excused):
    source, target = globe(24, 12), globe(40, 18)
    path = saved(tmp_path, dense("nearest", source.cells(), target), source, target)
    read = Exchange(couple(RUNOFF, weights=path), source, target).read({"f": np.ones(24 * 12)})
    assert (read["f"][0].filled(0) > 0).all()
    assert "would not keep the sum" in str(excused[0])


def test_a_total_from_columns_past_a_turn(excused):
    source = gridlink.Grid.rectilinear([0, 90, 180, 270, 360, 370], [-90, 90])
    read = Exchange(couple(RUNOFF), source, globe(4, 2)).read({"f": np.ones(5)})
    assert read["f"][0].sum() == pytest.approx(4)
    assert "overlap its first" in str(excused[0])
