"""Other levels and stations, in real runs, together with the other features."""

import numpy as np
import pytest
import xarray

import gridlink
from tests.harness import cli
from tests.support.edits.editing import edit
from tests.support.values.columns import GRID, ON_LEVELS, OUTPUT, STEP, state
from tests.support.values.soundings import (
    DAILY,
    DAY,
    FIELDS,
    LAT,
    LON,
    POINTS,
    at_stations,
    check,
    put,
    text,
)


def done(*words):
    result = cli(*words)
    assert result.returncode == 0, result.stderr
    return result


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_steps_in_turn_into_the_models_own_arrays(start_run, delivery):
    """After its first steps, each side's calls are native wherever they can be."""
    run = start_run(text(f'delivery = "{delivery}"').replace("ranks = 2", "ranks = 1"))
    out = {name: np.ma.zeros((2, 3)) for name in "ab"}
    with run.join("air", grid=GRID) as air, run.join("reader", grid=POINTS) as reader:
        for t in range(0, 12 * STEP, STEP):
            air.put("out", t, state(t))
            check(frame := reader.get("in", t, out=out))
            if air.checkpoint_due(t + STEP):
                air.checkpoint(t + STEP)
    assert frame.levels("b").bounds == (1050, 700, 0)
    labelled = frame.to_xarray()
    assert labelled.a.dims[1:] == ("cell",) and labelled.lon.values.tolist() == LON
    assert labelled[labelled.a.dims[0]].values.tolist() == [850, 500]


def test_a_mean_outlasts_a_crash_a_lost_broker_a_rewind_and_a_branch(start_run):
    run = start_run(text(DAILY, 'checkpoint_every = "12h"'))
    put(run, 0, 6 * STEP)
    reader = run.join("reader", grid=POINTS)
    reader.checkpoint(DAY // 2), reader.checkpoint(DAY)
    check(first := reader.get("in", DAY))
    assert 0 < first.fraction("a").min() < 1 and 0 < first.fraction("b").min() < 1
    reader.abort()
    run.kill_broker(run.holders("air")[0])
    with run.join("reader", grid=POINTS) as reader:
        assert reader.get("in", DAY)["b"].tobytes() == first["b"].tobytes()
        reader.checkpoint(6 * STEP)
        put(run, 6 * STEP, 2 * DAY)
        reader.checkpoint(2 * DAY)
        check(reader.get("in", 2 * DAY))
    run.up().down()
    branch = start_run(run.file.read_text(), up=False)
    done("branch", branch.dir, "--dir", run.dir, "--to", "36h")
    done("rewind", "--dir", run.dir, "--to", "1d")
    for each, cut, shift in (run, DAY, 5), (branch, 6 * STEP, 0):
        put(each.up(), cut, 2 * DAY, shift)
        with each.join("reader", grid=POINTS) as reader:
            if cut == DAY:
                check(reader.get("in", DAY))
                reader.checkpoint(6 * STEP)
            reader.checkpoint(2 * DAY)
            check(reader.get("in", 2 * DAY), shift)


def test_edits_in_the_middle_of_a_window_hold_from_the_next(start_run):
    only_b = FIELDS.splitlines()[1]
    run = start_run(text(DAILY, fields=only_b))
    put(run, 0, 6 * STEP)
    with run.join("reader", grid=POINTS) as reader:
        check(reader.get("in", DAY), names="b")
    run.down()
    extended = FIELDS.replace('"edge" }', '"edge", extend = true }')
    put(edit(run, text(DAILY, fields=extended)).up(), 6 * STEP, 3 * DAY)
    with run.join("reader", grid=POINTS) as reader:
        check(frame := reader.get("in", 2 * DAY), names="b")
        assert "a" not in frame
        check(frame := reader.get("in", 3 * DAY), names="a")
        assert (frame.fraction("b") == 1).all()
    run.down()
    for new, words in [
        (text(DAILY, fields=extended.replace("850, 500", "850, 400")), "under a new name"),
        (text(DAILY + '\nnormalize = "cell"', fields=extended), "points, which have no area"),
    ]:
        refused = cli("up", edit(run, new).file, "--dir", run.dir)
        assert refused.returncode == 1 and words in refused.stderr, refused.stderr


def test_a_guest_on_two_ranks_and_a_replay_get_what_the_reader_gets(
    start_run, tmp_path, monkeypatch
):
    run = start_run(text())
    levels = {"values": [850, 500], "units": "hPa", "along": "p"}
    inputs = {"in": {"from": "air.out", "fields": {"a": {"from": "t", "levels": levels}}}}
    guests = [
        gridlink.attach("guest", inputs, grid=POINTS, cells=cells, rank=k, ranks=2, run=run.dir)
        for k, cells in enumerate([[2, 0], [1]])
    ]
    put(run, 0, 2 * STEP)
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "tape"))
    with run.join("reader", grid=POINTS) as reader:
        live = [reader.get("in", t) for t in (0, STEP)]
    for guest, cells in zip(guests, [[2, 0], [1]], strict=True):
        with guest:
            assert guest.get("in", 0)["a"].tolist() == live[0]["a"][:, cells].tolist()
    (
        monkeypatch.delenv("GRIDLINK_RECORD"),
        monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "tape")),
    )
    with gridlink.join("reader", rank=0, grid=POINTS) as replay:
        for t in 0, STEP:
            check(replay.get("in", t))
    assert gridlink.RunHandle(run.dir).grid("reader").digest == POINTS.digest


def test_a_rank_on_points_is_refused_what_needs_an_area_and_may_then_join_on_cells(start_run):
    run = start_run(text("budget = true"))
    with pytest.raises(gridlink.ConfigError, match=r"join\(\).*points.*`budget`"):
        run.join("reader", grid=POINTS)
    with pytest.raises(gridlink.ConfigError, match="can only be read onto"):
        run.join("air", grid=POINTS)
    put(run, 0, STEP)
    with run.join("reader", grid=GRID) as reader:
        np.testing.assert_allclose(*reader.get("in", 0).budget("b"), rtol=1e-13)


def test_reads_between_puts_and_before_the_first(start_run, tmp_path):
    first = xarray.Dataset(
        {"a": (("level", "station"), [[1.0, 2, 3], [4, 5, 6]], {"units": "K"})},
        {
            "level": ("level", [850, 500], {"units": "hPa"}),
            "lon": ("station", LON, {"units": "degrees_east"}),
            "lat": ("station", LAT, {"units": "degrees_north"}),
        },
    )
    first.to_netcdf(tmp_path / "first.nc")
    more = f"""
[components.reader.inputs.late]
from = "air.out"
lag = "6h"
initial = "{tmp_path / "first.nc"}"
fields.a = {{ from = "t", levels = {ON_LEVELS} }}
"""
    put(run := start_run(text('every = "3h"\nbetween = "linear"') + more), 0, 2 * STEP)
    with run.join("reader", grid=POINTS) as reader:
        assert reader.get("late", 0)["a"].tolist() == first.a.values.tolist()
        reader.get("in", 0)
        ends = [at_stations([t])["a"][0][1] for t in (0, STEP)]
        np.testing.assert_allclose(reader.get("in", STEP // 2)["a"][1], np.mean(ends, 0))


def test_a_merge_of_two_models_levels(start_run):
    part = f'fields.a = {{ from = "t", levels = {ON_LEVELS} }}'
    run = start_run(f"""
[components.air]
ranks = 2
[components.air.outputs.out]
{OUTPUT}
[components.nest]
ranks = 1
outputs.out.every = "6h"
outputs.out.fields.t = {{ units = "K", levels = {{ values = [9e4, 4e4], units = "Pa" }} }}
[components.reader]
ranks = 1
[components.reader.inputs.in.merge]
nest = {{ from = "nest.out", {part.replace(', along = "p"', "")} }}
air = {{ from = "air.out", rest = true, {part} }}
""")
    put(run, 0, STEP)
    with run.join("nest", grid=gridlink.Grid.rectilinear([190, 210], [20, 40])) as nest:
        nest.put("out", 0, {"t": np.array([10.0, 0]).reshape(2, 1, 1)})
    right = at_stations([0])["a"][0]
    right[:, 1:] = [[9], [2]]
    with run.join("reader", grid=POINTS) as reader:
        np.testing.assert_allclose(reader.get("in", 0)["a"].filled(np.nan), right, rtol=1e-13)


def test_all_members_and_their_spread(start_run, monkeypatch):
    spread = f'\nfields.s = {{ from = "t", across = "std", levels = {ON_LEVELS} }}'
    run = start_run(text(run="members = 2", air="per_member = true", fields=FIELDS + spread))
    for member in 0, 1:
        monkeypatch.setenv("GRIDLINK_MEMBER", str(member))
        put(run, 0, STEP, shift=2 * member)
    with run.join("reader", grid=POINTS) as reader:
        frame = reader.get("in", 0)
    for name in "ab":
        right = [at_stations([0], shift)[name][0] for shift in (0, 2)]
        np.testing.assert_allclose(frame[name].filled(np.nan), right, rtol=1e-13)
    np.testing.assert_allclose(frame["s"][1], 2**0.5)
