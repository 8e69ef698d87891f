"""The run as it stood before an edit is kept, until nothing can go back to it."""

import shutil

import pytest

from gridlink import ConfigError
from gridlink.client import admin
from gridlink.launch.rewind import branch, rewind
from tests.support.edits.editing import edit
from tests.support.edits.retiming import MEAN, job, text
from tests.support.stories import model, put, read

RIGHT = text(10, {"mean": MEAN | {"every": 100, "lag": 10}, "other": {}}, 20)
WRONG = text(10, {"other": {}}, 20)


def edited_wrongly(story):
    job(run := story(RIGHT), 20), job(run, 40), run.down()
    return edit(run, WRONG).up()


def has_its_mean(run):
    edit(run, RIGHT).up()
    return [job(run, end) for end in (60, 100, 120)][-1]["mean"] == [(100, 0, 90, 45)]


def test_a_second_edit_replaces_one_after_which_ranks_have_only_joined(story):
    run = edited_wrongly(story)
    run.link("ocean").close(), run.link("air").close(), run.down()
    assert has_its_mean(run)
    run.down()
    assert not [*run.dir.rglob("before-edit*"), *run.dir.glob("inheritance")]


@pytest.mark.parametrize("cut", [20, 40])
def test_a_rewind_brings_back_what_an_edit_dropped(story, cut):
    job(run := edited_wrongly(story), 60, checkpoint=False)
    run.down(), rewind(run.folder, cut)
    assert has_its_mean(run)


def test_a_branch_may_begin_before_an_edit(story):
    job(run := edited_wrongly(story), 60), run.down()
    branch(run.folder, (child := story(RIGHT, up=False)).folder, 40)
    assert has_its_mean(child)


def test_a_consumer_that_was_detached_since_stays_so(story):
    admin.detach((run := edited_wrongly(story)).folder, "air")
    run.down(), rewind(run.folder, 40)
    put(run.up().link("ocean"), *range(40, 400, 10))


def test_a_cut_whose_state_was_removed_is_refused(story):
    (run := edited_wrongly(story)).down()
    shutil.rmtree(run.dir / "before-edit-0")
    with pytest.raises(ConfigError, match=r"before-edit-0 is gone"):
        rewind(run.folder, 20)
    assert rewind(run.folder, 40)[0] == 40


def test_a_rewind_across_an_edit_repeats_no_read_from_before_its_cut(story):
    def with_delivery(delivery):
        ocean = model("ocean", puts=True, checkpoint_every=30)
        return ocean + model("air", reads={"ocean": {"delivery": delivery}})

    with (run := story(with_delivery("direct"))).link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20), read(air, 0), ocean.checkpoint(30)
    run.down(), edit(run, with_delivery("bundled")).up()
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 30), read(air, 10, 20, 30)
    run.down(), rewind(run.folder, 30)
    run.up().link("ocean")
    assert run.link("air").next_time("ocean") == 30
