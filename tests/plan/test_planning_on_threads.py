"""A broker with several cores shares a large plan's geometry among them."""

import numpy as np

from tests.support.grids import shapes
from tests.support.plan.exchange import Exchange, couple

RUN = """
[components.a]
ranks = 1
outputs.out = { every = 1, fields = ["f"] }
[components.b]
ranks = 1
inputs.in = "a.out"
"""


def test_a_plan_of_several_batches_gives_the_bits_of_one_thread(start_run):
    source, target = shapes.with_land(shapes.rotated(170)), shapes.cube(80)
    fields = {"f": np.random.default_rng(0).random(source.shape)}
    run = start_run(RUN)
    with run.join("a", grid=source) as a, run.join("b", grid=target) as b:
        a.put("out", 0, fields)
        found = b.get("in", 0)["f"]
    expected = Exchange(couple(), source, target).read({"f": fields["f"].ravel()})
    assert found.count() > 10_000 and found.ravel().tolist() == expected["f"][0].tolist()
