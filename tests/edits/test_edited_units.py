"""Whatever a lagged frame holds under one of today's names is in today's units."""

import numpy as np
import pytest

import gridlink
from tests.harness import cli
from tests.support.edits.editing import edit, steps, text
from tests.support.rewind.jobs import rewind
from tests.support.rewind.past_an_edit import job, source
from tests.support.stories import GRID, INDEX, globe, values

OUTPUT = '{ x = { units = "K" }, y = { units = "m" }, z = { units = "cm" } }'


def after(story, before, now, output=OUTPUT):
    run = story(source(before, output=OUTPUT), up=False)
    job(run, 0, 40)
    return edit(run, source(now, output=output))


@pytest.mark.parametrize(
    ("before", "now", "old", "new"),
    [
        ('"x"', '{ from = "x", units = "degC" }', lambda v: v - 273.15, lambda v: v - 273.15),
        ('{ from = "x", units = "degC" }', '"x"', lambda v: v, lambda v: v),
        ('"y"', '"z"', lambda v: (v + 1) * 100, lambda v: v + 2),
    ],
)
def test_its_first_frames_are_converted(story, before, now, old, new):
    run = after(story, f"{{ p = {before} }}", f"{{ p = {now} }}")
    for _ in range(2):
        frames = job(run, 40, 80)
        assert len({frame.to_xarray()["p"].units for frame in frames.values()}) == 1
        for (_, t), frame in frames.items():
            assert frame["p"].data == pytest.approx((old if t < 60 else new)(values(t - 20)))
        rewind(run, "--to", 40)


def test_so_is_the_number_that_fills_them(story):
    sea = globe(6, 4, INDEX > 0)
    run = story(source("{ x = { fill = 273.15 } }", output=OUTPUT))
    with run.link("ocean", grid=sea) as ocean, run.link("air"):
        for t in range(0, 40, 10):
            ocean.put("out", t, dict.fromkeys("xyz", values(300)))
        ocean.checkpoint(40)
    run.down()
    edit(run, source('{ x = { units = "degC" } }', output=OUTPUT)).up()
    run.link("ocean", grid=sea)
    frame = run.link("air").get("ocean", 20)
    assert frame["x"].data == pytest.approx(np.where(INDEX > 0, values(300) - 273.15, 0))


@pytest.mark.parametrize(
    ("now", "output", "words"),
    [
        ('"y"', OUTPUT, 'before t=40 have "p" in "K", which no factor turns into "m"'),
        ('{ expr = "x - 273.15", units = "degC" }', OUTPUT, "under another name"),
        ('"w"', OUTPUT.replace("x =", "w ="), 'make "p" of a field that is no longer put'),
    ],
)
def test_an_edit_after_which_they_could_not_be_is_refused(story, now, output, words):
    run = after(story, '{ p = "x" }', f"{{ p = {now} }}", output)
    assert words in cli("check", run.file, "--dir", run.dir).stderr
    with pytest.raises(gridlink.ConfigError, match=words):
        run.up()


def test_the_same_edit_is_taken_if_no_frame_can_begin_before_it(story):
    def unlagged(fields):
        return source(fields, output=OUTPUT).replace("lag = 20", "lag = 0")

    run = story(unlagged('{ p = "x" }'), up=False)
    job(run, 0, 80)
    job(edit(run, unlagged('{ p = "y" }')), 80, 120, down=False)
    rewind(run, "--to", 40)
    for (_, t), frame in job(run, 40, 80).items():
        assert frame["p"].data == pytest.approx(values(t + 1))


def test_an_array_for_a_field_that_the_frame_lacks_is_not_left_as_it_was(story):
    run = after(story, '["x"]', '["x", "y"]').up()
    air, _ = run.link("air"), run.link("ocean")
    out = {"x": np.zeros(GRID.shape), "y": np.ma.zeros(GRID.shape)}
    assert list(air.get("ocean", 40, out=out)) == ["x"]
    assert out["x"] == pytest.approx(values(20))
    assert np.isnan(out["y"].data).all() and out["y"].mask.all()


def test_an_edit_that_was_taken_is_no_cause_to_refuse_the_next(story):
    def unlagged(fields, ranks):
        plain = text(OUTPUT, fields).replace("lag = 20", "lag = 0")
        return plain.replace("ranks = 1", f"ranks = {ranks}", 1)

    run = story(unlagged('{ p = "x" }', 1))
    with run.link("ocean") as ocean, run.link("air") as air:
        for t in range(0, 40, 10):
            steps(ocean, t), air.get("ocean", t)
        ocean.checkpoint(40)
    run.down()
    for ranks in (1, 2, 1):  # No rank joins in these jobs.
        edit(run, unlagged('{ p = "y" }', ranks)).up().down()
    steps(run.up().link("ocean"), 40)
    assert run.link("air").get("ocean", 40)["p"].data == pytest.approx(values(41))


def test_an_old_source_may_leave_its_output_once_no_frame_needs_it(story):
    def renamed(output):
        return source('{ p = "z" }', output=output).replace("checkpoints = 4", "checkpoints = 2")

    run, without = after(story, '{ p = "y" }', '{ p = "z" }'), '{ z = { units = "cm" } }'
    with pytest.raises(gridlink.ConfigError, match="once a later frame has been read"):
        edit(run, renamed(without)).up()
    job(edit(run, renamed(OUTPUT)), 40, 80)
    for (_, t), frame in job(edit(run, renamed(without)), 80, 120).items():
        assert frame["p"].data == pytest.approx(values(t - 18))
