"""An ice sheet and its atmosphere read each other, so its interpolated puts need a lag."""

import numpy as np
import pytest

from gridlink.launch.rewind import rewind
from tests.support.stories import check, model, put, table

DAY = 86400
MONTHS = DAY * np.cumsum([0, 31, 29, 31, 30, 31])


def job(run, end):
    with run.link("ice") as ice, run.link("air") as air:
        for t in range(ice.restart_time, end, DAY):
            put(air, t)
            if ice.due("air", t):
                ice.get("air", t)
            if ice.due("out", t):
                put(ice, t)
            assert air.due("ice", t) == (t >= MONTHS[1])
            if air.due("ice", t):
                check(air.get("ice", t), np.interp(t, MONTHS[1:], MONTHS[:-1]))
            if ice.checkpoint_due(t + DAY):
                ice.checkpoint(t + DAY), air.checkpoint(t + DAY)


@pytest.mark.parametrize("recover, cuts", [("alone", "1month"), ("together", "1d")])
def test_a_day_is_as_far_between_the_lagged_puts_as_it_is_into_its_month(story, recover, cuts):
    text = table("run", start="2000-01-01") + table("storage", recover=recover)
    for name, period, reads in [
        ("ice", "1month", {"air": {"every": "1month", "reduce": "mean", "lag": "1d"}}),
        ("air", "1d", {"ice": {"every": "1d", "between": "linear", "lag": "1month"}}),
    ]:
        text += model(name, reads=reads, checkpoint_every=cuts)
        text += table(f"components.{name}.outputs.out", every=period, fields=["x"])
    job(run := story(text), 90 * DAY)
    rewind(run.folder, None)
    job(run, MONTHS[-1])
