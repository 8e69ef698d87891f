"""A rewind leaves the producer of a reader between puts the room that it had at the cut."""

import pytest

from gridlink.launch.rewind import rewind
from tests.harness import cli
from tests.support.launch.scripts import job, write
from tests.support.stories import Pending, check, pair, put, table

COMPONENT = '[components.{}]\nranks = 1\ncommand = "python model.py"\ncheckpoint_every = 12\n'
RUN = f"""
run.end = 96
storage.recover = "together"
{COMPONENT.format("ice")}
outputs.out = {{ every = 2, fields = ["x"] }}
{COMPONENT.format("ocean")}
outputs.out = {{ every = 8, fields = ["x"] }}
inputs.ice = {{ from = "ice.out", every = 1, between = "next", lag = 10, max_behind = 8 }}
{COMPONENT.format("air")}
inputs.sea = {{ from = "ocean.out", every = 2, between = "hold", lag = 40, max_behind = 4 }}
inputs.ice = {{ from = "ice.out", max_behind = 8 }}
"""
MODEL = """
with join() as link:
    for t in link.times(1):
        if name != "air" and link.due("out", t):
            link.put("out", t, {"x": [0.0]})
        for each in link.couplings:
            if link.due(each, t):
                link.get(each, t)
        if link.checkpoint_due(t + 1):
            link.checkpoint(t + 1)
"""


def test_a_tight_run_goes_on_after_a_rewind_to_its_cut(start_run):
    write(run := start_run(RUN, up=False), model=MODEL)
    assert job(run, "--for", "48").wait() == 75
    cli("rewind", "--dir", run.dir).check_returncode()
    assert (command := job(run, "--for", "48")).wait() == 0, command.output


@pytest.mark.parametrize("keys", [{"checkpoint_every": 15}, {}], ids=["model", "plain reader"])
@pytest.mark.parametrize(
    ("rule", "cut", "held"),
    [("hold", 15, 40), ("next", 15, 50), ("hold", 30, 50), ("linear", 30, 60)],
)
def test_the_same_put_is_the_first_to_wait(story, rule, cut, held, keys):
    text = pair({"checkpoint_every": 15}, keys, every=5, between=rule, max_behind=2)
    run = story(table("storage", recover="together" if keys else "alone") + text)

    def put_before(end):
        Pending(put, ocean, *range(ocean.next_time("out"), end, 10)).result()

    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, cut, 5):
        put_before(t + 15), air.get("ocean", t)
        if ocean.checkpoint_due(t + 5):
            ocean.checkpoint(t + 5), keys and air.checkpoint(t + 5)
    put_before(held)
    air.close(), ocean.close(), run.down(), rewind(run.folder, cut), run.up()
    ocean, air = run.link("ocean"), run.link("air")
    put_before(held)
    putting = Pending(put, ocean, held).still_waits()
    for t in range(cut, held - 15, 5):
        frame = air.get("ocean", t)
    check(frame, held - 10 if rule == "next" else held - 20), putting.result()
