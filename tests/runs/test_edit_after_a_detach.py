"""A detached consumer will make no more reads, so an edit owes it none."""

from tests.harness import cli
from tests.runs.stories import put, values
from tests.runs.test_redecompose import resume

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
