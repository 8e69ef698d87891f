"""A detached consumer will make no more reads, so an edit owes it none."""

import numpy as np

from gridlink import Grid
from tests.harness import cli
from tests.support.edits.redecompose import resume
from tests.support.stories import put, values

TEXT = """
[components.ocean]
ranks = 1
checkpoint_every = 10
outputs.out = {{ every = 10, fields = {} }}
[components.archive]
ranks = 1
command = "gridlink archive"
inputs.ocean = "ocean.out"
"""


def test_a_field_can_go_that_a_detached_archiver_never_wrote(story):
    run = story(TEXT.format(["x", "y"]))
    cli("detach", "archive", "--dir", run.dir)
    with run.link("ocean") as ocean:
        ocean.put("out", 0, {"x": values(0), "y": values(0)})
        ocean.checkpoint(10)
    run.down()
    ocean = resume(run, TEXT.format(["x"])).link("ocean")
    put(ocean, 10)
    assert ocean.next_time("out") == 20


WIND = """
[components.air]
ranks = 1
outputs.out = {{ every = 10, fields = ["u", "v"], vectors = {} }}
[components.waves]
ranks = 1
inputs.air = {{ from = "air.out", fields = ["u"] }}
"""


def test_an_output_gains_a_vector_of_which_a_detached_consumer_read_half(story):
    run, wind = story(WIND.format([])), dict.fromkeys("uv", values(0))
    turned = Grid.rectilinear([0, 10, 20], [0, 10], angle=np.full((1, 2), 90.0))
    with run.link("air") as air, run.link("waves", grid=turned) as waves:
        air.put("out", 0, wind), waves.get("air", 0)
    assert cli("detach", "waves", "--dir", run.dir).returncode == 0
    run.down()
    air = resume(run, WIND.format([["u", "v"]])).link("air")
    air.put("out", 10, wind)
    assert air.next_time("out") == 20
