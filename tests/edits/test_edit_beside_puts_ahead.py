"""Edits at a cut past which an output has been put, for reads between its puts."""

import numpy as np
import pytest

from gridlink import ReplayMismatch
from gridlink.launch import local
from gridlink.launch.rewind import rewind
from tests.support.edits.editing import edit
from tests.support.stories import INDEX, check, globe, model, put, table, values


def text(recover, **reads):
    ice = model("ice", checkpoint_every=20)
    ice += table("components.ice.outputs.out", every=100, fields=["x"])
    reads |= {"ice": {"every": 10, "between": "linear"}}
    others = model("ocean", puts=True, checkpoint_every=20)
    others += model("air", reads=reads, checkpoint_every=20)
    return table("storage", recover=recover) + ice + others


def at_a_cut(story, recover):
    run = story(text(recover, ocean={}))
    with run.link("ice") as ice, run.link("ocean") as ocean, run.link("air") as air:
        put(ice, 0, 100), put(ocean, 0, 10)
        for t in 0, 10:
            air.get("ice", t), air.get("ocean", t)
        ice.checkpoint(20), ocean.checkpoint(20), air.checkpoint(20)
    run.down()
    return run


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_new_input_and_a_new_field_hold_from_the_cut(story, recover):
    run, fields = at_a_cut(story, recover), {"fields.x": "x", "fields.y": "x"}
    edit(run, text(recover, ocean=fields, new={"source": "ocean"})).up()
    for _ in "before", "after a rewind":
        with run.link("ice"), run.link("ocean") as ocean, run.link("air") as air:
            assert air.next_time("new") == 20
            put(ocean, 20), check(air.get("new", 20), 20), check(air.get("ice", 20), 20)
            assert {*air.get("ocean", 20)} == {"x", "y"}
        rewind(run.folder, 20)


def test_that_put_keeps_its_coast_if_it_is_repeated_under_another(story):
    run = at_a_cut(story, "alone")
    local.up(run.spec, run.folder, remask=True)
    grid = globe(6, 4, mask=INDEX > 5)
    ice, air = run.link("ice", grid=grid), run.link("air")
    put(ice, 100)
    with run.link("ocean") as ocean:
        for t in range(20, 110, 10):
            put(ocean, t), air.get("ocean", t), check(air.get("ice", t), t)
            if air.checkpoint_due(t + 10):
                air.checkpoint(t + 10)
    put(ice, 200)
    np.testing.assert_array_equal(air.get("ice", 110)["x"].mask, INDEX <= 5)
    with pytest.raises(ReplayMismatch):
        run.link("ice", grid=grid).put("out", 200, {"x": values(0)})
