"""One plan serves an input's earlier fields and today's, under today's settings and gains."""

from contextlib import nullcontext

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from tests.harness import PATIENCE
from tests.support.edits.earlier_fields import _LAT, _LON, OVERLAPPING, by, job, text
from tests.support.edits.redecompose import refused, resume
from tests.support.rewind.jobs import rewind
from tests.support.stories import GRID, globe

OVERRUN = Grid.rectilinear([0, 120, 240, 370], [-90, 0, 90])
"""It can take no total."""
WINDS = '["u", "v", "taux", "tauy", "cover"]'
VECTORS = ', vectors = [["u", "v"], ["taux", "tauy"]]'


@pytest.mark.parametrize("own", ['method = "bilinear"', 'weight_by = "cover"', 'fill = "nearest"'])
@pytest.mark.parametrize("where", ["input", "output", "output, later"])
def test_components_that_were_read_unlike_stay_scalars_in_their_frames(story, own, where):
    run = story(text(WINDS, f"{{ u = {{ {own} }}, v = {{}}, taux = {{ {own} }}, tauy = {{}} }}"))
    (scalars,) = job(run, [0, 1], [0])
    alike = '["u", "v", "taux", "tauy"]'
    if "later" in where:
        job(resume(run, text(WINDS, alike)), [], [])
    resume(run, text(WINDS, alike + VECTORS) if where == "input" else text(WINDS + VECTORS, alike))
    assert job(run, [2], [1, 2]) == [scalars, {"u": 2, "v": -1, "taux": 200, "tauy": -100}]


@pytest.mark.parametrize(
    "put, read, later",
    [
        (WINDS, '["u"]', False),
        (WINDS, '["u"]', True),
        (WINDS, '{ u = { expr = "1 * u" } }', False),
        ('["u"]', '["u"]', True),
    ],
    ids=["at once", "later", "an expression", "later, and v was not put"],
)
def test_a_component_that_was_read_alone_stays_a_scalar_in_its_frames(story, put, read, later):
    job(run := story(text(put, read)), [0, 1], [0])
    if later:
        job(resume(run, text(WINDS, '["u", "v"]')), [], [])
    resume(run, text(WINDS + VECTORS, '["u", "v"]')).down()
    resume(run, redecompose=True)
    assert job(run, [2], [1, 2]) == [{"u": 1}, {"u": 2, "v": -1}]


def test_a_gain_is_refused_while_it_leaves_a_component_alone(story):
    job(run := story(text(WINDS, '["u"]')), [0, 1], [0])
    refused(run, text(WINDS + VECTORS, '["u"]'), 'Read "v" in the same way too')
    assert job(resume(run, text(WINDS, '["u"]')), [], [1]) == [{"u": 1}]


@pytest.mark.parametrize(
    "was, now, words",
    [
        ('from = "sst", units = "degC"', 'expr = "sst - 273.15", units = "degC"', "an offset"),
        ('from = "sst", weight_by = "depth"', 'from = "sst"', "a weight_by that is no share"),
    ],
    ids=["offset", "weight_by"],
)
def test_a_setting_waits_for_the_frames_that_it_would_make_wrong(story, was, now, words):
    def edited(field, normalize):
        return text(
            '{ sst = "K", depth = "m" }', f'{{ t = {{ {field} }} }}, normalize = "{normalize}"'
        )

    grids = globe(2, 2, mask=np.array([[True, False]] * 2)), globe(1, 2)
    (whole,) = job(run := story(edited(was, "covered")), [0, 1], [0], *grids)
    refused(run, edited(now, "cell"), words)
    assert job(resume(run, edited(now, "covered")), [2], [1, 2], *grids) == [whole, whole]
    assert job(resume(run, edited(now, "cell")), [3], [3], *grids) == [{"t": whole["t"] / 2}]


def test_a_method_that_cannot_be_planned_is_refused_before_it_has_steps(story):
    job(run := story(by("nearest")), [0, 1], [0], OVERLAPPING)
    refused(run, by("conservative"), "overlap.*Nothing has changed")
    assert job(resume(run, by("nearest")), [2], [1, 2], OVERLAPPING) == [{"sst": 300}] * 2


def test_saved_steps_take_the_first_method_that_can_be_planned(story):
    run = story(by("conservative"))
    for t, method in enumerate(["conservative2", "nearest"]):
        with pytest.raises(ConfigError):
            job(run, [t], [0], OVERLAPPING)
        run.down(), resume(run, by(method))
    assert job(run, [2], [0, 1, 2], OVERLAPPING) == [{"sst": 300}] * 3


def test_so_do_those_of_a_method_that_came_unchecked_with_new_cells(story):
    job(run := story(by("nearest")), [0, 1], [0], OVERLAPPING)
    with pytest.raises(ConfigError, match="overlap"):
        job(resume(run, by("conservative"), redecompose=True), [2], [1], OVERLAPPING)
    run.down()
    assert job(resume(run, by("nearest")), [], [1, 2], OVERLAPPING) == [{"sst": 300}] * 2


@pytest.mark.parametrize("has_read", [False, True])
def test_no_read_has_two_methods_if_only_one_shard_refused_the_first(story, has_read):
    width = np.where(_LAT < -40, 65, 60)[..., None] * [0, 1, 1, 0]
    source = Grid.polygons(_LON[..., None] + width, np.add.outer(_LAT, [0, 0, 40, 40]))

    def halved(method):
        return by(method).replace("air]\nranks = 1", "air]\nranks = 2")

    def links():
        rows = GRID.index[:1], GRID.index[-1:]
        ranks = [run.link("air", k, broker=f"b{k}", cells=rows[k]) for k in (0, 1)]
        return run.link("ocean", grid=source), *ranks

    run = story(halved("conservative"))
    ocean, south, north = links()
    ocean.put("out", 0, {"sst": np.ones(GRID.shape)})
    assert north.coverage("in").any()
    if has_read:
        north.get("in", 0, timeout=PATIENCE)
    with pytest.raises(ConfigError, match="overlap"):
        south.get("in", 0, timeout=PATIENCE)
    north.close(), run.down()
    with pytest.raises(ConfigError, match="a new name") if has_read else nullcontext():
        resume(run, halved("nearest"))
        _, south, _ = links()
        assert south.get("in", 0, timeout=PATIENCE)["sst"].mean() == 1


@pytest.mark.parametrize("way", ["in two edits", "at once", "the vector was gained"])
def test_one_component_becomes_a_total_once_no_frame_has_its_vector(story, way):
    def edited(u="", vectors=""):
        return text(f"{{ u = {{ {u} }}, v = {{}} }}", f'["u", "v"]{vectors}')

    paired, total = edited(vectors=', vectors = [["u", "v"]]'), edited("extensive = true")
    (run := story(edited() if "gained" in way else paired)).down()
    assert job(resume(run, paired), [0, 1], [0]) == [{"u": 2, "v": -1}]
    if way == "in two edits":
        job(resume(run, edited()), [], [])
    refused(run, total, 'the vector of "u" and "v"')
    assert job(resume(run, edited()), [2], [1, 2]) == [{"u": 2, "v": -1}, {"u": 1, "v": 2}]
    assert job(resume(run, total), [3], [3]) == [{"u": 1, "v": 2}]


def test_a_total_that_cannot_be_planned_is_gained_once_no_frame_has_it(story):
    def edited(gain, read):
        return text(f'{{ sst = "K", bergs = {{ units = "1"{gain} }} }}', read)

    gain, both, one = ", extensive = true", '["sst", "bergs"]', '["sst"]'
    (first,) = job(run := story(edited("", both)), [0, 1], [0], target=OVERRUN)
    for read in both, one:
        refused(run, edited(gain, read), "no total can be kept.*take it out first")
    job(resume(run, edited("", one)), [2], [], target=OVERRUN)
    refused(run, edited(gain, one), "no total can be kept")
    assert job(resume(run, edited("", one)), [], [1, 2], target=OVERRUN) == [first, {"sst": 300}]
    assert job(resume(run, edited(gain, one)), [3], [3], target=OVERRUN) == [{"sst": 300}]


def test_a_component_that_was_alone_from_the_start_never_passes_for_a_scalar(story):
    run = story(text(WINDS + VECTORS, '["u"]'))
    with run.link("ocean") as ocean:
        ocean.put("out", 0, dict.fromkeys(ocean.spec.outputs["out"].fields, np.ones(GRID.shape)))
    run.down(), resume(run, text(WINDS + VECTORS, '["u", "v"]'))
    with pytest.raises(ConfigError, match="one component of a vector"):
        job(run, [], [0])


def test_a_field_in_percent_changes_no_bit_of_a_read_that_is_made_again(story):
    def edited(read):
        put = '{ sst = "K", u = "1", cover = "%" }'
        plain = text(put, f'{read}, normalize = "cell"')
        return plain + "checkpoint_every = 2"

    job(run := story(edited('["sst"]')), [0], [0])
    refused(run, edited('["sst", "cover"]'), "past its restart_time.*keep-first.*gridlink rewind")
    rewind(run)
    assert job(resume(run, edited('["sst", "cover"]')), [0], [0]) == [{"sst": 300, "cover": 1}]


def test_a_field_that_was_refused_from_the_start_goes_when_it_is_taken_out(story):
    put = '{ sst = "K", u = "1", bergs = { units = "1", extensive = true } }'
    run = story(text(put, '["sst", "u", "bergs"]'))
    with pytest.raises(ConfigError, match="no total can be kept"):
        job(run, [0, 1], [0], target=OVERRUN)
    run.down(), resume(run, text(put, '["sst"]'))
    assert job(run, [2], [0, 1, 2], target=OVERRUN) == [{"sst": 300, "u": 1}] * 2 + [{"sst": 300}]


def test_no_frame_of_a_merge_has_a_vector_in_only_some_parts(story):
    def merged(own, gain=""):
        parts = (
            f'merge.{name} = {{ from = "ocean.out", fields = {{ u = {{{u}}}, v = {{}} }} }}\n'
            for name, u in {"sea": "", "ice": own}.items()
        )
        plain = text(WINDS + gain, "").partition("inputs.in")[0]
        return f"{plain}[components.air.inputs.in]\n{''.join(parts)}"

    (scalars,) = job(run := story(merged('weight_by = "cover"')), [0, 1], [0])
    refused(run, merged("", VECTORS), "in only some parts")
    assert job(resume(run, merged("")), [2], [1, 2]) == [scalars] * 2
    assert job(resume(run, merged("", VECTORS)), [3], [3]) == [{"u": 2, "v": -1}]


def test_one_edit_may_add_strays_and_a_total(story):
    """The cells that last joined lack the whole grid, which a plan with strays needs."""
    put = '{ sst = "K", bergs = { extensive = true } }'
    run = story(text(put, '["sst"]'))
    job(run, [0, 1], [0, 1], target=(sea := globe(6, 4, mask=GRID.index % 6 > 2)))
    resume(run, text(put, '["sst", "bergs"], strays = "nearest", normalize = "covered"'))
    with run.link("ocean") as ocean, run.link("air", grid=sea) as air:
        ocean.put("out", 2, dict.fromkeys(["sst", "bergs"], np.ones(GRID.shape)))
        assert air.get("in", 2, timeout=PATIENCE)["bergs"].sum() == pytest.approx(24)
