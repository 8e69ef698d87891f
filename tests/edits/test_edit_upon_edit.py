"""An edit finds steps that an earlier one kept only for the cells that were then needed."""

import pytest

from tests.support.edits import gains as gain
from tests.support.edits.readers import halves, put_halves
from tests.support.edits.redecompose import refused, resume
from tests.support.stories import NORTH, SOUTH, model, pair, put, read


@pytest.mark.parametrize("air", [{}, {"checkpoint_every": 10}], ids=["plain", "checkpoints"])
@pytest.mark.parametrize("absent", ["air", "south"])
def test_unread_steps_outlive_a_job_that_a_rank_did_not_join(story, air, absent):
    def oceans():
        return [run.link("ocean", rank, cells=cells) for rank, cells in enumerate([SOUTH, NORTH])]

    def text(**settings):
        return pair({"ranks": 2}, air, max_behind=20, **settings)

    run = story(text())
    south, north = oceans()
    put(south, 0, 10, cells=SOUTH), put(north, 0, 10, 20, cells=NORTH)
    with run.link("air", cells=SOUTH) as link:
        read(link, 0, cells=SOUTH)
        if air:
            link.checkpoint(10)
    gain.await_release(run, "ocean 1 out 20")
    run.down(), resume(run, text(delivery="direct"))
    north = run.link("ocean", 1, cells=NORTH)
    other = run.link("ocean" if absent == "air" else "air", cells=SOUTH)
    assert north.next_time("out") == 30
    if absent == "air":
        put(other, 20, cells=SOUTH)
    run.down(), resume(run, text(delivery="bundled")), oceans()
    read(run.link("air", cells=SOUTH), 10, cells=SOUTH)


@pytest.mark.parametrize("joins", ["ocean", "ice"])
def test_an_edit_is_refused_if_it_needs_cells_that_the_last_one_filled_in(story, joins):
    def text(ranks, **settings):
        return pair({"ranks": ranks}, **settings) + model("ice", puts=True)

    run = story(text(2))
    air, oceans = run.link("air", cells=SOUTH), halves(run, "ocean")
    put_halves(oceans, 0, 10), read(air, 0, cells=SOUTH), air.close()
    gain.await_release(run, "ocean 1 out 10"), run.down()
    link = resume(run, text(1)).link(joins)
    put(link, link.next_time("out")), run.down()
    refused(run, text(1, budget=True), "air.ocean at t=10, and this edit needs values of ocean")


def test_a_model_that_stopped_between_two_puts_gains_checkpoints_there(story):
    text = pair() + '[components.air.outputs.out]\nevery = 40\nfields = ["x"]\n'
    run = story(text)
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20), put(air, 0), read(air, 0, 10)
    run.down()
    resume(run, text.replace("[components.air]", "[components.air]\ncheckpoint_every = 40"))
    _, air = run.link("ocean"), run.link("air")
    assert air.restart_time == 20
    read(air, 20)
