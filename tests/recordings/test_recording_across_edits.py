"""A recording labels each frame with the units that it has, on both sides of an edit."""

import pytest

import gridlink
from tests.support.edits.editing import edit, steps, text
from tests.support.stories import GRID, values

OUTPUT = '{ x = { units = "K" }, y = {} }'


@pytest.fixture
def edited(story, monkeypatch, tmp_path):
    """The first job is recorded in `before`. This gives air's link after an edit of its fields."""
    run = story(text(OUTPUT))
    steps(ocean := run.link("ocean"), 0, 10, 20, 30)
    ocean.checkpoint(40)
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "before"))
    with run.link("air") as air:
        air.get("ocean", 20), air.get("ocean", 30)
    monkeypatch.delenv("GRIDLINK_RECORD")
    ocean.close(), run.down()

    def go_on(fields, tape):
        edit(run, text(OUTPUT, fields)).up()
        steps(run.link("ocean"), 40)
        monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / tape))
        return run.link("air")

    return go_on


def test_it_does_not_go_on_in_other_units(edited):
    with pytest.raises(gridlink.ConfigError, match="were edited"):
        edited('{ x = { units = "degC" } }', "before")


def test_a_new_one_replays_lagged_frames_as_they_were_read(edited, monkeypatch, tmp_path):
    with edited('{ x = { units = "degC" }, y = {} }', "after") as air:
        live = [air.get("ocean", t).to_xarray() for t in (40, 50, 60)]
    assert [(each["x"].units, "y" in each) for each in live] == [("degC", False)] * 2 + [
        ("degC", True)
    ]
    for put, each in zip((20, 30, 40), live, strict=True):
        assert each["x"].values == pytest.approx(values(put) - 273.15)
    monkeypatch.delenv("GRIDLINK_RECORD")
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "after"))
    replay = gridlink.join("air", grid=GRID)
    for t, each in zip((40, 50, 60), live, strict=True):
        assert replay.get("ocean", t).to_xarray().identical(each)
