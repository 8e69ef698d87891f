"""A put that is made ahead, for reads between puts, delays no edit of another output."""

import pytest

from gridlink.launch.rewind import rewind
from tests.runs.stories import check, model, put, table
from tests.runs.test_edits import edit


def text(recover, **reads):
    ice = model("ice", checkpoint_every=20)
    ice += table("components.ice.outputs.out", every=100, fields=["x"])
    reads |= {"ice": {"every": 10, "between": "linear"}}
    others = model("ocean", puts=True, checkpoint_every=20)
    others += model("air", reads=reads, checkpoint_every=20)
    return table("storage", recover=recover) + ice + others


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_new_input_and_a_new_field_hold_from_the_cut(story, recover):
    run = story(text(recover, ocean={}))
    with run.link("ice") as ice, run.link("ocean") as ocean, run.link("air") as air:
        put(ice, 0, 100), put(ocean, 0, 10)
        for t in 0, 10:
            air.get("ice", t), air.get("ocean", t)
        ice.checkpoint(20), ocean.checkpoint(20), air.checkpoint(20)
    fields = {"fields.x": "x", "fields.y": "x"}
    run.down(), edit(run, text(recover, ocean=fields, new={"source": "ocean"})).up()
    for _ in "before", "after a rewind":
        with run.link("ice"), run.link("ocean") as ocean, run.link("air") as air:
            assert air.next_time("new") == 20
            put(ocean, 20), check(air.get("new", 20), 20), check(air.get("ice", 20), 20)
            assert {*air.get("ocean", 20)} == {"x", "y"}
        rewind(run.folder, 20)
