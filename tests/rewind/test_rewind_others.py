"""Who else goes back: the stand-in, a recorder, and machines that share no folder."""

from types import SimpleNamespace

import netCDF4
import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from gridlink.cluster.rewinding import cuts_with
from gridlink.plan.schedule import SendTable, ShardSchedule
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, Run, cli, gridlink_command, wait_until
from tests.support.experiment import files
from tests.support.launch.runs import HOSTS, free_seeds, token_file
from tests.support.rewind.jobs import CHECKPOINTS, advance, job, rewind
from tests.support.stories import GRID, NORTH, SOUTH, check, pair, put, values


def test_the_stand_in_and_the_archiver_go_back_and_stop_at_the_run_s_end(tmp_path):
    with netCDF4.Dataset(tmp_path / "sea.nc", "w") as file:
        axes = {"time": [0, 30], "lat": [-45, 45], "lon": [60, 180, 300]}
        for (name, points), units in zip(
            axes.items(), ["days since 2030-01-01", "degrees_north", "degrees_east"], strict=True
        ):
            file.createDimension(name, len(points))
            file.createVariable(name, "f8", (name,))[:] = points
            file[name].units = units
        file.createVariable("x", "f8", tuple(axes))[:] = np.arange(12.0).reshape(2, 2, 3) + 1
    text = """
[run]
start = "2030-01-01"
begin = "2d"
end = "2030-01-10"
[components.sea]
ranks = 1
command = "gridlink stand-in sea sea.nc --stamped instant"
outputs.out = { every = "6h", fields = ["x"] }
[components.archiver]
ranks = 1
command = "gridlink archive"
checkpoint_every = "2d"
inputs.sea = { from = "sea.out", every = "1d", reduce = "mean", lag = "6h" }
"""
    run = Run(tmp_path, text)
    job(run)
    first = files(run.dir)
    assert sorted(first) == [f"sea_2030-01-0{day}.nc" for day in range(3, 10)]
    job(run)
    assert "sea begins again at t=691200" in rewind(run, "--to", "8d")
    job(run)
    assert files(run.dir) == first
    assert [file.name for file in (run.dir / "archive/rewound").iterdir()] == ["sea_2030-01-09.nc"]


def test_a_recording_loses_the_frames_that_were_abandoned(story, monkeypatch, tmp_path):
    run = story(pair(CHECKPOINTS))

    def recorder():
        with monkeypatch.context() as patch:
            patch.setenv("GRIDLINK_RECORD", str(tmp_path / "tape"))
            return run.link("air")

    ocean, air = run.link("ocean"), recorder()
    advance(ocean, air, range(0, 70, 10))
    air.close(), run.down()
    rewind(run)
    run.up().link("ocean").put("out", 40, {"x": values(4000)})
    with recorder() as air:
        air.get("ocean", 40)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "tape"))
    replay = gridlink.join("air", grid=GRID)
    check(replay.get("ocean", 30), 30)
    check(replay.get("ocean", 40), 4000)
    with np.testing.assert_raises(gridlink.EndOfStream):
        replay.get("ocean", 50)
    assert len(list((tmp_path / "tape/rewound/ocean").iterdir())) == 1


def test_machines_rewind_with_one_missing_which_returns_as_the_last_holder(start_run):
    run, seeds = start_run(pair(CHECKPOINTS, max_behind=20), up=False), free_seeds()
    folders = [RunFolder(run.path / f"disk{index}") for index in range(4)]

    def start(*indices):
        return [
            run.start(
                gridlink_command(
                    *("broker", run.file, "--dir", folders[k].path, "--name", f"m{k}"),
                    *("--seeds", seeds, "--token-file", token_file(run), "--listen", HOSTS[k]),
                    *("--machine", f"m{k}"),
                )
            )
            for k in indices
        ]

    def join(component, index):
        wait_until(
            lambda: folders[index].card(f"m{index}") and not folders[index].stopped_file.exists()
        )
        return gridlink.join(component, grid=GRID, run=folders[index].path)

    def holders():
        ranks = admin.status(folders[0], PATIENCE).ranks
        return next(rank.holders for rank in ranks if rank.component == "ocean")

    brokers = start(0, 1, 2, 3)
    with join("ocean", 3) as ocean, join("air", 0) as air:
        advance(ocean, air, range(0, 70, 10))
    assert "m3" in holders()
    assert cli("down", "--dir", folders[0].path).returncode == 0
    assert [broker.wait() for broker in brokers] == [0] * 4
    assert "start the brokers without ranks" in cli("rewind", "--dir", folders[1].path).stderr

    brokers = start(0, 1, 2)
    wait_until(lambda: not any(folder.stopped_file.exists() for folder in folders[:3]))
    admin.status(folders[1], PATIENCE)
    assert "Rewound to t=40" in cli("rewind", "--dir", folders[1].path).stdout
    start(3)
    wait_until(lambda: "m3" in (found := holders()) and len(found) == 2)
    brokers[other := int(holders()[1][1])].kill()
    with join("ocean", 3) as ocean, join("air", (other + 1) % 3) as air:
        assert (ocean.next_time("out"), air.next_time("ocean")) == (40, 40)
        ocean.put("out", 40, {"x": values(4000)})
        check(air.get("ocean", 40), 4000)


@pytest.mark.parametrize("how", ["stopped", "through brokers", "as a branch"])
def test_a_rank_that_nobody_reads_may_run_far_ahead_and_the_cuts_are_kept(story, how):
    every = {"checkpoint_every": 20}
    run = story(pair(every | {"ranks": 2}, every, lag=10))
    south, north = run.link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    region = gridlink.Grid.rectilinear(np.linspace(0, 360, 7), [45, 90])
    air = run.link("air", grid=region)

    def step(link, t, cells):
        t % 20 or link.checkpoint(t)
        put(link, t, cells=cells)

    step(north, 0, NORTH), air.get("ocean", 10)
    for t in range(0, 300, 10):
        step(south, t, SOUTH)
    for t in range(10, 60, 10):
        step(north, t, NORTH)
        t % 20 or air.checkpoint(t)
        t == 10 or air.get("ocean", t)
    run.down(), south.abort(), north.abort(), air.abort()
    if how == "as a branch":
        done = cli("branch", child := run.path / "child", "--dir", run.dir)
        assert not done.returncode, done.stderr
        run.dir, run.folder = child, RunFolder(child)
    else:
        assert "t=40" in rewind(run if how == "stopped" else run.up())
    south, north = run.up().link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    air = run.link("air", grid=region)
    assert south.next_time("out") == north.next_time("out") == air.restart_time == 40
    north.put("out", 40, {"x": values(4000, NORTH)})
    check(air.get("ocean", 40), 30, NORTH[1:])
    check(air.get("ocean", 50), 4000, NORTH[1:])


def test_a_gap_counts_if_its_rank_is_read_or_may_be():
    schedule = ShardSchedule(False, {"b0": SendTable({0: [1]}, [], {})}, {}, 0)
    gaps = {(20, "air.sea", 0), (40, "air.sea", 1), (60, "unplanned.sea", 0)}
    view = SimpleNamespace(couplings={})
    assert cuts_with(view, gaps, lambda key: [schedule] * (key == "air.sea")) == {40, 60}
