"""An edit keeps every read that can still be asked for, or is refused before any change."""

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from tests.harness import PATIENCE, cli, wait_until
from tests.support.edits.kept_reads import stop_when
from tests.support.edits.readers import halves, put_halves
from tests.support.edits.redecompose import refused, resume
from tests.support.mishaps import cut_power, forget_marks, stored
from tests.support.rewind.jobs import rewind
from tests.support.stories import INDEX, NORTH, SOUTH, check, globe, pair, put, read, values

TWO = {"ranks": 2}
CUTS = {"ranks": 2, "checkpoint_every": 80}
COAST = globe(6, 4, mask=INDEX < 6)
"""It needs no cell of the north."""
TURNED = gridlink.Grid.rectilinear(
    np.linspace(0, 360, 7), np.linspace(-90, 90, 5), angle=np.full(INDEX.shape, 30.0)
)


def test_a_join_that_a_power_cut_undid_leaves_its_carryover(story):
    run = story(pair(), simulate_machines=False)
    put(run.link("ocean"), 0, 10)
    run.link("air")
    run.down()
    links = halves(resume(run, pair(air=TWO)), "air", broker="b0")
    synced = {file: file.read_bytes() for file in stored(run)}
    links.append(run.link("ocean", broker="b0"))
    wait_until(
        lambda: admin.browse(run.folder, PATIENCE).components["ocean"].registration != "open"
    )
    cut_power(run, links)
    for file in stored(run):
        file.unlink()
    for file, content in synced.items():
        file.write_bytes(content)
    forget_marks(run)
    run.up().holders("air")
    run.down()
    assert run.up().link("ocean").next_time("out") == 20
    for link, cells in zip(halves(run, "air"), (SOUTH, NORTH), strict=True):
        read(link, 0, 10, cells=cells)


def advance(oceans, ends, start=0):
    for link, cells, end in zip(oceans, (SOUTH, NORTH), ends, strict=True):
        for t in range(start, end, 10):
            put(link, t, cells=cells)
            if t == 70:
                link.checkpoint(80)


def means(every, **more):
    return pair(CUTS, reduce="mean", every=every, **more)


def test_a_rewind_levels_a_total_that_only_one_rank_had_ended(story):
    run = story(means(80))
    oceans, air = halves(run, "ocean"), run.link("air")
    advance(oceans, (80, 90))
    folded(run, "ocean", 1, 80)
    refused(run, means(80).replace("ranks = 2", "ranks = 1"), "rewind, or finish the job")
    rewind(run, "--to", 80)
    put(run.up().link("ocean"), 80)
    air = run.link("air")
    check(air.get("ocean", 80), 45)


def folded(run, producer, rank, read):
    stop_when(run, producer, lambda *feeds: read in feeds[rank].reads)


def rivers(**more):
    more = {"strays": "drop"} | more
    text = pair({"ranks": 2, "checkpoint_every": 40}, {"checkpoint_every": 40}, lag=10, **more)
    return text.replace('units = "1"', 'units = "1", extensive = true')


def coastal_job(story, end):
    run = story(rivers())
    oceans, air = halves(run, "ocean"), run.link("air", grid=COAST)
    for t in range(0, end, 10):
        put_halves(oceans, t)
        if 0 < t < 40:
            air.get("ocean", t)
        for link in (*oceans, air) if t == 30 else ():
            link.checkpoint(40)
    air.close()
    stop_when(run, "ocean", lambda south, north: north.floor > end)
    return run


@pytest.mark.parametrize("first", ["at once", "after another edit and a rewind"])
def test_an_edit_at_a_cut_has_the_cells_that_nobody_needed(story, first):
    run = coastal_job(story, 40)
    if first != "at once":
        resume(run, rivers(delivery="bundled")).down()
        put_halves(halves(run.up(), "ocean"), 40), run.down()
        rewind(run)
    halves(resume(run, rivers(strays="nearest")), "ocean")
    air = run.link("air", grid=COAST)
    assert air.get("ocean", 40)["x"].sum() == pytest.approx(values(30).sum())


@pytest.mark.parametrize("edit", [{"strays": "nearest"}, {"budget": True}])
def test_an_edit_that_needs_released_cells_waits_for_a_cut(story, edit):
    run = coastal_job(story, 60)
    refused(run, rivers(**edit), "past its restart_time.*gridlink rewind")
    rewind(run)
    resume(run, rivers(**edit))


def uneven_readers(story, south_end, north_end, **input):
    run = story(pair(TWO, TWO, max_behind=20, **input))
    oceans, (south, north) = halves(run, "ocean"), halves(run, "air")
    put_halves(oceans, *range(0, 60, 10))
    read(south, *range(0, south_end, 10), cells=SOUTH)
    read(north, *range(0, north_end, 10), cells=NORTH)
    north.close()
    stop_when(run, "ocean", lambda _, feed: feed.floor >= north_end - 10)
    return run


def test_the_read_that_the_slowest_rank_was_working_on_is_kept_or_the_edit_refused(story):
    run = uneven_readers(story, 10, 20)
    refused(run, pair(TWO, max_behind=20), "only some ranks of air")
    halves(resume(run, pair(TWO, TWO, max_behind=20)), "ocean")
    read(halves(run, "air")[0], 0, 10, cells=SOUTH)


def test_a_consumer_gains_no_checkpoints_while_its_ranks_are_at_different_reads(story):
    run = uneven_readers(story, 20, 50)
    refused(run, pair(TWO, TWO | {"checkpoint_every": 20}, max_behind=20), "finish the job")


def test_values_do_not_change_within_a_read_that_only_some_ranks_have_made(story):
    run = uneven_readers(story, 20, 50)
    edited = pair(TWO, TWO, max_behind=20, normalize="cell")
    refused(run, edited, "only some ranks of air")
    halves(resume(run, pair(TWO, TWO, max_behind=20)), "ocean")
    with run.link("air", 0, cells=SOUTH) as south:
        read(south, *range(south.next_time("ocean"), 50, 10), cells=SOUTH)
    run.down()
    resume(run, edited)


def test_an_edit_changes_no_read_past_the_restart_time(story):
    checkpoints = {"checkpoint_every": 40}
    run = story(pair(checkpoints, checkpoints))
    put(run.link("ocean"), 0, 10)
    with run.link("air") as air:
        read(air, 0, 10)
    run.down()
    refused(run, pair(checkpoints, checkpoints, normalize="cell"), "past its restart_time")


def winds(fields, more="", output='["u", "v", "sea"], vectors = [["u", "v"]]'):
    return f"""
[components.ocean]
ranks = 1
checkpoint_every = 40
outputs.out = {{ every = 10, fields = {output} }}
[components.air]
ranks = 1
inputs.ocean = {{ from = "ocean.out", every = 50, reduce = "mean", fields = {fields} {more} }}
"""


def blow(run, start, end, **options):
    ocean = run.link("ocean", **options)
    for t in range(start, end, 10):
        fields = ocean.spec.outputs["out"].fields
        ocean.put("out", t, {n: np.full(INDEX.shape, 1.0 if n == "sea" else t) for n in fields})
    ocean.checkpoint(end)


@pytest.mark.parametrize("fields", ['["u", "v"]', '["v"]'])
def test_a_window_from_before_an_edit_keeps_its_half_of_a_vector(story, fields):
    run = story(winds('["u"]'))
    blow(run, 0, 40)
    run.link("air"), run.down()
    blow(resume(run, winds(fields)), 40, 80)
    frame = run.link("air").get("ocean", 50)
    np.testing.assert_allclose(frame["u"].filled(0), 30)
    np.testing.assert_allclose(frame.fraction("u"), 1)


def test_a_field_that_gains_its_other_half_was_a_scalar_before(story):
    run = story(winds('["u"]', output='["u", "sea"]'))
    blow(run, 0, 40, grid=TURNED)
    run.link("air"), run.down()
    blow(resume(run, winds('["u", "v"]')), 40, 80, grid=TURNED)
    np.testing.assert_allclose(run.link("air").get("ocean", 50)["u"].filled(0), 30)


def test_a_budget_over_a_fraction_is_not_added_within_a_window(story):
    run = story(winds('["u"]', output='["u", "sea"]'))
    blow(run, 0, 40)
    run.link("air"), run.down()
    edited = winds('["u"]', ', budget = "sea"', output='["u", "sea"]')
    refused(run, edited, "may still get air.ocean at t=50.*let a job end with that read")
    resume(run, winds('["u"]', output='["u", "sea"]'))
    blow(run, 40, 160)
    with run.link("air") as air:
        for t in 50, 100, 150:
            air.get("ocean", t)
    run.down()
    blow(resume(run, edited), 160, 240)
    air = run.link("air")
    with pytest.raises(gridlink.StepReleased):
        air.get("ocean", 150)
    sent, received = air.get("ocean", 200).budget("u")
    assert sent == pytest.approx(received)


def test_a_field_that_could_not_be_planned_goes_when_it_is_taken_out(story):
    run = story(winds('["sea", "u"]'))
    air = run.link("air")
    blow(run, 0, 80, grid=TURNED)
    with pytest.raises(gridlink.ConfigError, match="one component of a vector"):
        air.get("ocean", 50)
    run.down()
    resume(run, winds('["sea"]')).link("ocean", grid=TURNED)
    frame = run.link("air").get("ocean", 50)
    assert list(frame) == ["sea"]
    np.testing.assert_allclose(frame["sea"].filled(0), 1)


def test_check_refuses_what_the_next_job_would(story):
    run = story(pair(TWO))
    put(halves(run, "ocean")[0], 0, cells=SOUTH)
    run.down()
    run.file.write_text(pair(TWO, TWO))
    outcome = cli("check", run.file, "--dir", run.dir)
    assert outcome.returncode == 1 and "some ranks of ocean stopped" in outcome.stderr


@pytest.mark.parametrize("gain", ['vectors = [["u", "v"]]', "extensive"])
def test_a_budget_s_open_window_outlasts_what_a_field_gains(story, gain):
    def text(u="", more=""):
        output = f'{{ u = {{ units = "1"{u} }}, v = "1", z = "1", sea = "1" }}{more}'
        return winds('["u", "v", "z"]', ', budget = "sea"', output)

    run = story(text())
    run.link("air"), blow(run, 0, 80)
    folded(run, "ocean", 0, 50)
    resume(run, text(", extensive = true") if gain == "extensive" else text(more=f", {gain}"))
    blow(run, 80, 120)
    air = run.link("air")
    for t in 50, 100:
        assert air.get("ocean", t).budget("z").sent == pytest.approx((t - 20) * 4 * np.pi)
