"""350 and 10 degrees give 0, in whatever way an input blends them."""

import numpy as np
import pytest

from gridlink.config.runfile import parse
from tests.support.edits.editing import edit
from tests.support.meanings import band, first_frames, holds, reduced, row, run_file

NAME = 'standard_name = "wind_from_direction"'
WIND = f'fields.x = {{ units = "degree", {NAME} }}'
PUTS = [{"x": row(350, 20)}, {"x": row(20, 350)}]


def test_an_input_blends_directions_the_short_way(story):
    one, two = band(0, 2), band(0, 1, 2)
    inputs = {
        "space": (one, ""),
        "bundled": (one, 'delivery = "bundled"'),
        "time": (two, reduced("mean", 2)),
        "expr": (one, 'fields.x = { expr = "x + 180", units = "degree" }'),
        "radians": (one, 'fields.x.units = "rad"'),
        "budget": (one, "budget = true"),
        "conserved": (one, 'method = "distance(2)"\nconserve = "scale"'),
        "filled": (band(0, 2, 4), "fill = 7"),
    }
    frames = first_frames(story, WIND, two, PUTS, **inputs)
    others = {"expr": 185, "radians": np.radians(5), "filled": [5, 7]}
    for name, frame in frames.items():
        holds(frame, "x", others.get(name, 5))


def test_a_get_into_an_array_and_one_between_puts_do_too(story):
    text = run_file(WIND, own="", mid='every = 1\nbetween = "linear"\nfields.x.units = "rad"')
    run = story(text.replace("every = 1", "every = 2", 1))
    a, b = (
        run.link("a", grid=band(0, 1, 2)),
        run.link("b", grid=dict.fromkeys(("own", "mid"), band(0, 2))),
    )
    for t, pair in enumerate([(330, 350), (350, 70), (340, 10), (340, 10)]):
        a.put("out", 2 * t, {"x": row(*pair)})
        b.get("own", 2 * t, out={"x": (out := np.zeros((1, 1)))})
    assert out.item() == pytest.approx(355)
    b.get("mid", 0)
    holds(b.get("mid", 1), "x", np.radians(5))


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("land", [WIND, 'fields.x = "degree"'], ids=["named", "unnamed"])
def test_a_merge_does_too(story, normalize, land):
    run = story(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, {WIND} }} }}
        components.c = {{ ranks = 1, outputs.out = {{ every = 1, {land} }} }}
        [components.b]
        ranks = 1
        inputs.in = {{ merge = {{ sea = "a.out", land = "c.out" }}, normalize = "{normalize}" }}
    """)
    run.link("a", grid=band(0, 0.5, 1, 3)).put("out", 0, {"x": row(340, 10, 330)})
    run.link("c", grid=band(3, 5)).put("out", 0, {"x": row(40)})
    frame = run.link("b", grid=band(0, 1, 2, 4, 6, 8)).get("in", 0)
    holds(frame, "x", [355, 330, 5, 40, np.nan], [1, 1, 1, 0.5, 0])


def merged(story, land, normalize, sea_put, land_put):
    """The consumer's cell has two of sea and two of land, and is a third bare."""
    run = story(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, {WIND} }} }}
        components.c = {{ ranks = 1, outputs.out = {{ every = 1, {land} }} }}
        [components.b]
        ranks = 1
        inputs.in = {{ merge = {{ sea = "a.out", land = "c.out" }}, normalize = "{normalize}" }}
    """)
    run.link("a", grid=band(0, 1, 2)).put("out", 0, {"x": row(*sea_put)})
    run.link("c", grid=band(2, 3, 4)).put("out", 0, {"x": row(*land_put)})
    return run.link("b", grid=band(0, 6)).get("in", 0)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize(
    ("sea", "land", "mean"),
    [((80, 280), (180, 180), 180), ((90, 270), (10, 10), 10), ((90, 270), (0, 180), 135)],
)
def test_a_part_whose_sources_disagree_counts_for_less(story, normalize, sea, land, mean):
    holds(merged(story, WIND, normalize, sea, land), "x", mean)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
def test_a_part_needs_no_standard_name_if_another_has_it(story, normalize):
    holds(merged(story, 'fields.x = "degree"', normalize, (5, 5), (350, 20)), "x", 5)


def test_a_parts_other_field_of_the_same_expr_is_no_direction(story):
    zeros = 'x = { expr = "0*y", units = "degree" }, t = { expr = "0*y", units = "degC" }'
    run = story(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, {WIND}, fields.t = "degC" }} }}
        components.c = {{ ranks = 1, outputs.out = {{ every = 1, fields.y = "1" }} }}
        [components.b]
        ranks = 1
        inputs.in.merge = {{ sea = "a.out", land = {{ from = "c.out", fields = {{ {zeros} }} }} }}
    """)
    run.link("a", grid=band(0, 1)).put("out", 0, {"x": row(10), "t": row(30)})
    run.link("c", grid=band(1, 4)).put("out", 0, {"y": row(1)})
    holds(run.link("b", grid=band(0, 4)).get("in", 0), "t", 7.5)


@pytest.mark.parametrize(("how", "every"), [("lag = 1", 1), ('reduce = "mean"', 2)])
@pytest.mark.parametrize("later", ['{ y = "y", x = "y" }', '["y"]'], ids=["source", "dropped"])
def test_an_unnamed_parts_earlier_puts_stay_directions_after_an_edit(story, how, every, later):
    def text(fields, put="xy"):
        def output(name):
            each = ", ".join(f'{n} = {{ units = "degree"{name} }}' for n in put)
            return f"ranks = 1, outputs.out = {{ every = 1, fields = {{ {each} }} }}"

        return f"""
            components.a = {{ {output(f", {NAME}")} }}
            components.c = {{ {output("")} }}
            [components.b]
            ranks = 1
            inputs.in.every = {every}
            inputs.in.merge.sea = {{ from = "a.out", {how}, fields = {fields} }}
            inputs.in.merge.land = {{ from = "c.out", {how}, fields = {fields} }}
        """

    def job(times, put="xy"):
        with (
            run.join("a", grid=band(0, 1, 2)) as a,
            run.join("c", grid=band(2, 3, 4)) as c,
            run.join("b", grid=band(0, 2, 4)) as b,
        ):
            for t in times:
                for producer in (a, c):
                    producer.put("out", t, dict.fromkeys(put, row(350, 20)))
            return [b.get("in", t) for t in times if b.due("in", t)]

    run = story(text('["x", "y"]'))
    job([0, 1])
    run.down()
    edit(run, text(later)).up()
    holds(job([2, 3, 4])[0], "x", [5, 5])
    run.down()
    edit(run, text(later, put="y")).up()
    holds(job([5, 6], put="y")[0], "y", [5, 5])


def test_directions_that_cancel_are_not_scaled_to_the_cell(story):
    inputs = {"half": (band(0, 4), 'normalize = "cell"')}
    frames = first_frames(story, WIND, band(0, 1, 2), [{"x": row(90, 270)}], **inputs)
    holds(frames["half"], "x", 180, 0.5)


@pytest.mark.parametrize(("gains", "means"), [(True, [185, 5]), (False, [185, 185])])
def test_a_standard_name_may_be_edited_amid_a_mean(story, gains, means):
    def job(times):
        with run.join("a", grid=band(0, 1, 2)) as a, run.join("b", grid={"m": band(0, 2)}) as b:
            for t in times:
                a.put("out", t, PUTS[t % 2])
            return [b.get("m", t + 1)["x"].item() for t in times if t % 2]

    texts = [run_file(each, m=reduced("mean", 2)) for each in ('fields.x = "degree"', WIND)]
    run = story(texts[not gains])
    job([0])
    run.down()
    edit(run, texts[gains]).up()
    assert job([1, 2, 3]) == pytest.approx(means)


def test_a_standard_name_changes_nothing_in_an_input():
    """A stored run would take any other reading of its run file for an edit."""
    plain, named = (
        parse(run_file(f'fields.x = {{ units = "degree"{name} }}', one=reduced("mean", 2)))
        for name in ("", f", {NAME}")
    )
    assert named.components["b"].inputs == plain.components["b"].inputs
