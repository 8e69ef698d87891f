"""What a kept cut has must suit the run file, however many edits lie between them."""

import numpy as np
import pytest

from tests.support.edits.redecompose import refused, resume
from tests.support.rewind.jobs import rewind
from tests.support.stories import INDEX

MEAN = """
[components.ocean]
ranks = 1
checkpoint_every = {}
outputs.out = {{ every = 1, fields = ["x", "y"] }}
[components.air]
ranks = 1
inputs.ocean = {{ from = "ocean.out", every = 2, lag = 1, reduce = "mean", fields.p = "{}" }}
"""


def test_a_cut_of_an_earlier_period_hides_no_later_one(story):
    def job(end):
        means, every = {}, run.spec.components["ocean"].checkpoint_every
        with run.link("ocean") as ocean, run.link("air") as air:
            for t in range(ocean.restart_time, end):
                x = np.full(INDEX.shape, float(t))
                ocean.put("out", t, {"x": x, "y": x + 100})
                if (t + 1) % every == 0:
                    ocean.checkpoint(t + 1)
                if air.next_time("ocean") == t + 1:
                    frame = air.get("ocean", t + 1)
                    means[frame.window] = frame["p"].mean(), frame.fraction("p").mean()
        run.down()
        return means

    run = story(MEAN.format(1, "x"))
    job(4)
    resume(run, MEAN.format(9, "x")), job(9)
    resume(run, MEAN.format(9, "y")), job(18)
    resume(run, redecompose=True), job(20)
    rewind(run, "--to", 9), run.up()
    assert job(12)[8, 9] == pytest.approx((8.5, 1))


def rain(fields, budget):
    return f"""
[components.ocean]
ranks = 1
checkpoint_every = 2
outputs.out = {{ every = 1, fields = {{ {", ".join(f'{name} = "1"' for name in fields)} }} }}
[components.air]
ranks = 1
checkpoint_every = 2
inputs.ocean = {{ from = "ocean.out", lag = 1, fields = ["rain"], budget = {budget} }}
"""


BOTH = ["rain", "sea"]
OVER_SEA = rain(BOTH, '"sea"')


def balanced_job(run, end):
    with run.link("ocean") as ocean, run.link("air") as air:
        fields = dict.fromkeys(ocean.spec.outputs["out"].fields, np.ones(INDEX.shape))
        for t in range(ocean.restart_time, end):
            ocean.put("out", t, fields)
            if t:
                sent, received = air.get("ocean", t).budget("rain")
                assert sent == pytest.approx(received)
            if t % 2:
                ocean.checkpoint(t + 1), air.checkpoint(t + 1)
    run.down()


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_budget_is_refused_for_a_step_from_before_its_fraction_was_put(story, goes_on):
    balanced_job(run := story(rain(["rain"], "true")), 2)
    resume(run, rain(BOTH, "true"))
    with run.link("ocean") as ocean:
        for t in (2, 3) if goes_on else ():
            ocean.put("out", t, dict.fromkeys(BOTH, np.ones(INDEX.shape)))
        ocean.checkpoint(4 if goes_on else 2)
    run.down(), refused(run, OVER_SEA, "may still get air.ocean at t=2.*end with that read")
    rewind(run)
    balanced_job(resume(run, rain(BOTH, "true")), 4)
    balanced_job(resume(run, OVER_SEA), 6)


@pytest.mark.parametrize("first", ["at once", "after another edit"])
@pytest.mark.parametrize("fields, oldest", [(["rain"], 4), (BOTH, 2)])
def test_a_cut_that_has_such_a_step_keeps_its_own_run_file(story, first, fields, oldest):
    balanced_job(run := story(rain(fields, "true")), 2)
    balanced_job(resume(run, rain(BOTH, "true")), 4)
    if first != "at once":
        resume(run, redecompose=True).down()
    resume(run, OVER_SEA).down()
    if oldest > 2:
        assert "has its earlier run file again" in rewind(run, "--to", 2)
        refused(run, OVER_SEA, "may still get air.ocean at t=2")
        balanced_job(resume(run, rain(BOTH, "true")), 4), resume(run, OVER_SEA).down()
    rewind(run, "--to", oldest)
    balanced_job(run.up(), 6)
