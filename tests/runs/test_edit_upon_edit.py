"""An edit finds steps that an earlier one kept only for the cells that were then needed."""

import pytest

from gridlink import ConfigError
from tests.runs import test_gain_needs_other_producer_ranks as gain
from tests.runs.stories import NORTH, SOUTH, pair, put, read
from tests.runs.test_redecompose import resume

CUTS = {"checkpoint_every": 40}


@pytest.mark.parametrize("air", [{}, CUTS], ids=["plain", "checkpoints"])
@pytest.mark.parametrize("absent", ["air", "south"])
def test_unread_steps_outlive_a_job_that_a_rank_did_not_join(story, air, absent):
    def oceans():
        return [run.link("ocean", rank, cells=cells) for rank, cells in enumerate([SOUTH, NORTH])]

    def text(**settings):
        return pair(CUTS | {"ranks": 2}, air, max_behind=20, **settings)

    run = story(text())
    south, north = oceans()
    put(south, 0, 10, cells=SOUTH), put(north, 0, 10, 20, cells=NORTH)
    with run.link("air", cells=SOUTH) as link:
        read(link, 0, cells=SOUTH)
    gain.await_release(run, "ocean 1 out 20")
    run.down(), resume(run, text(delivery="direct"))
    run.link("ocean", 1, cells=NORTH)
    run.link("ocean" if absent == "air" else "air", cells=SOUTH)
    run.down(), resume(run, text(delivery="bundled")), oceans()
    read(run.link("air", cells=SOUTH), 10, cells=SOUTH)


@pytest.mark.parametrize("taken", [False, True])
def test_a_gain_is_refused_if_it_needs_cells_that_the_last_edit_filled_in(start_run, taken):
    gain.job(run := start_run(gain.TEXT), 3, (1, 3))
    gain.await_release(run.up(), "land 1 out 1"), run.down()
    one_rank = "ranks = 2", "ranks = 1", 1
    resume(run, gain.TEXT.replace(*one_rank))
    if taken:
        run.join("land", grid=gain.LAND).close()
    run.down()
    with pytest.raises(ConfigError, match=r"sea\.in"):
        resume(run, gain.GAINED.replace(*one_rank))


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
