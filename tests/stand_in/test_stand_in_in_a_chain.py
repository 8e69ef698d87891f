"""A stand-in takes over from a model at any stop, makes all of a job's calls, and hands back."""

from functools import cache

import numpy as np
import pytest

from gridlink import ConfigError, Grid, RunHandle
from gridlink.apps.stand_in import stand_in
from gridlink.forcing import Forcing, ForcingData
from tests.harness import gridlink_command
from tests.support.archive.histories import rewind
from tests.support.edits.editing import edit
from tests.support.netcdf_files import grid_of
from tests.support.stand_in.datasets import uniform
from tests.support.stand_in.forced import DAY, run_file, saved

ONES, GRID = {"x": np.ones((2, 4))}, grid_of(4)
BOTH_WAYS = """
    [components.files]
    ranks = 1
    outputs.out = { every = "1d", fields = ["x"] }
    inputs.back = { from = "model.out", max_behind = 20 }
    [components.model]
    ranks = 1
    outputs.out = { every = "6h", fields = ["x"] }
"""


def stand_in_for(run, folder, days, **options):
    paths = saved([uniform(days, days, units="")], folder)
    stand_in(RunHandle(run.dir), "files", Forcing(paths, **options))


def put_days(run, *days):
    with run.join("model", grid=GRID) as model:
        for t in range(days[0] * DAY, (days[-1] + 1) * DAY, DAY // 4):
            model.put("out", t, ONES)


def first_unread(run):
    with run.join("files", grid=GRID, cells=np.arange(8)) as link:
        return link.next_time("back")


@pytest.fixture(autouse=True)
def rank(monkeypatch):
    monkeypatch.setenv("GRIDLINK_RANK", "0")


def test_a_later_job_needs_only_the_files_of_its_unput_steps(start_run, tmp_path):
    run = start_run(run_file('["x"]', read="max_behind = 9"))
    stand_in_for(run, tmp_path, [0, 1])
    with pytest.raises(ConfigError, match="the run needs 2030-01-03"):
        stand_in_for(run, tmp_path, [3, 4])
    stand_in_for(run, tmp_path, [2, 3])
    with run.join("model", grid=GRID) as link:
        assert [link.get("in", day * DAY)["x"].mean() for day in range(4)] == [0, 1, 2, 3]


@pytest.mark.parametrize("between", ["linear", "hold"])
def test_and_that_of_the_mean_before_if_it_interpolates(start_run, tmp_path, between):
    def job(days, last):
        bounds = np.add.outer(days, [0, 1])
        means = uniform(days, bounds.mean(axis=1), bounds, "time: mean", units="")
        forcing = Forcing(saved([means], tmp_path), between=between, until=last * DAY)
        stand_in(RunHandle(run.dir), "files", forcing)

    run = start_run(run_file('["x"]', read="max_behind = 9"))
    job([0, 1], 1)
    if between == "linear":
        with pytest.raises(ConfigError, match="depend on the record before"):
            job([2, 3], 3)
    job([1, 2, 3] if between == "linear" else [2, 3], 3)
    with run.join("model", grid=GRID) as link:
        got = [link.get("in", day * DAY)["x"].mean() for day in range(4)]
    assert got == ([0, 0.5, 1.5, 2.5] if between == "linear" else [0, 1, 2, 3])


def test_it_makes_the_checkpoint_after_its_last_put(start_run, tmp_path):
    run = start_run(run_file('["x"]', grid='checkpoint_every = "2d"'))
    stand_in_for(run, tmp_path, [0, 1], until=DAY)
    with run.join("files", grid=GRID, cells=np.arange(8)) as link:
        assert link.restart_time == 2 * DAY


def test_it_makes_the_gets_after_its_last_put(start_run, tmp_path):
    put_days(run := start_run(BOTH_WAYS), 0, 1)
    stand_in_for(run, tmp_path, [0, 1])
    assert first_unread(run) == 2 * DAY


def test_it_reads_again_from_a_partner_that_had_closed(start_run, tmp_path, monkeypatch):
    def at(data, output, t, read=ForcingData.at):
        if t == 2 * DAY:
            put_days(run, 1, 2)
        return read(data, output, t)

    monkeypatch.setattr(ForcingData, "at", at)
    put_days(run := start_run(BOTH_WAYS), 0)
    stand_in_for(run, tmp_path, [0, 1, 2])
    assert first_unread(run) == 3 * DAY


@pytest.mark.parametrize("area", [None, 1.01 * GRID.area])
def test_it_follows_a_model_whose_grid_was_made_in_code(start_run, tmp_path, area):
    run, grid = start_run(run_file()), Grid.rectilinear(GRID.lon, GRID.lat, model_area=area)
    with run.join("files", grid=grid, cells=np.arange(8)) as link:
        link.put("out", 0, {"x": np.ones(8)})
    paths = saved([uniform([5, 6], [0, 1])], tmp_path)
    run.start(gridlink_command("stand-in", "files", *paths)).result()
    with run.join("model", grid=GRID) as link:
        assert [link.get("in", t)["x"].mean() for t in (0, DAY)] == [1, 6]
    shifted = Grid.rectilinear(GRID.lon, GRID.lat, centres=([40, 130, 220, 310], [-45, 45]))
    with pytest.raises(ConfigError):
        run.join("files", grid=shifted, cells=np.arange(8))


@pytest.mark.parametrize("gap", ["nothing", "a stop", "an edit"])
@pytest.mark.parametrize(
    "keys",
    ["", ', every = "12h", reduce = "mean"', ', every = "3h", between = "hold"'],
    ids=["instant", "mean", "between"],
)
def test_a_partners_next_segment_is_not_held_up_by_a_finished_stand_in(
    start_run, tmp_path, keys, gap
):
    text = 'timeouts.lost = "20s"' + BOTH_WAYS.replace("max_behind = 20", f"max_behind = 5{keys}")
    put_days(run := start_run(text), 0)
    stand_in_for(run, tmp_path, [0, 1, 2, 3])
    successor = cache(lambda: run.join("files", grid=GRID, cells=np.arange(8)))
    if gap == "a stop":
        run.down(), run.up()
    elif gap == "an edit":  # Then all must join before a put.
        run.down(), edit(run, text + 'outputs.more = { every = "6h", fields = ["x"] }').up()
        successor()
    put_days(run, 1, 4)
    with successor() as link:
        assert link.next_time("back") == 4 * DAY
        assert link.get("back", 4 * DAY)["x"].tolist() == [1] * 8


def test_a_rewind_gives_back_the_reads_that_it_did_not_wait_for(start_run, tmp_path):
    def job(begin, end, value):
        with run.join("model", grid=GRID) as model:
            for t in range(begin * DAY, end * DAY, DAY // 4):
                if model.checkpoint_due(t):
                    model.checkpoint(t)
                model.put("out", t, {"x": value * ONES["x"]})

    run = start_run(BOTH_WAYS + 'checkpoint_every = "1d"')
    job(0, 2, 1), stand_in_for(run, tmp_path, [0, 1, 2, 3]), run.down()
    rewind(run, "1d"), run.up(), job(1, 3, 2)
    with run.join("files", grid=GRID, cells=np.arange(8)) as link:
        assert {link.get("back", t)["x"].mean() for t in range(DAY, 3 * DAY, DAY // 4)} == {2}
