import numpy as np
import pytest

import gridlink
from gridlink import ConfigError, DataLost, EndOfStream, Grid, UsageError
from tests.harness import Run, cli, gridlink_command
from tests.support import stories
from tests.support.compiled_runs import RELAY
from tests.support.compiling import build
from tests.support.netcdf_files import grid_of
from tests.support.stories import pair, put, read

RUN = """
[components.sea]
ranks = 1
outputs.out = { every = 60, fields = { x = { dtype = "float32" }, ice = { levels = 2 } } }
[components.air]
ranks = 2
inputs.in = { from = "sea.out", every = 120, reduce = "mean", budget = true }
outputs.out = { every = 120, fields.q = {} }
"""
GRID = grid_of(5, mask=np.arange(10) != 3)
READS = (120, 240, 360)


def contents(frame, cells=slice(None)):
    parts = [(frame[name].data, frame[name].mask, frame.fraction(name)) for name in frame]
    return frame.window, [(a.dtype, a[..., cells].tobytes()) for part in parts for a in part]


def random_field(random, *shape):
    return np.ma.masked_less(random.random(shape), 0.7)


@pytest.fixture
def recorded(tmp_path, monkeypatch):
    """The recording's folder, and for each read each rank's frame. Rank 1 restarts on the way."""
    random, root = np.random.default_rng(2), tmp_path / "recording"
    run = Run(tmp_path / "first", RUN)
    try:
        run.up()
        with run.join("sea", grid=grid_of(7)) as sea:
            for t in range(0, 361, 60):
                sea.put(
                    "out",
                    t,
                    {"x": random_field(random, 2, 7), "ice": random_field(random, 2, 2, 7)},
                )
        monkeypatch.setenv("GRIDLINK_RECORD", str(root))
        links = [run.join("air", rank, grid=GRID, cells=GRID.index[rank]) for rank in (0, 1)]
        frames = {}
        for t in READS:
            frames[t] = [link.get("in", t) for link in links]
            if t == 240:
                links[1].abort()
                links[1] = run.join("air", 1, grid=GRID, cells=GRID.index[1])
                links[1].get("in", t)
        for link in links:
            link.close()
    finally:
        run.close()
    monkeypatch.delenv("GRIDLINK_RECORD")
    monkeypatch.setenv("GRIDLINK_REPLAY", str(root))
    return root, frames


def test_a_replay_on_another_decomposition_has_the_same_bits_and_rules(recorded, monkeypatch):
    _, frames = recorded
    with gridlink.join("air", grid=GRID, cells=np.arange(10)[::-1]) as link:
        assert not link.due("in", 0) and link.next_time("in") == 120
        for t in READS:
            frame = link.get("in", t)
            assert 2 < np.ma.count_masked(frame["ice"]) < 20
            assert contents(frame, slice(None, 4, -1)) == contents(frames[t][0])
            assert contents(frame, slice(4, None, -1)) == contents(frames[t][1])
        with pytest.raises(EndOfStream, match="ends before t=480"):
            link.get("in", 480)
        link.put("out", 0, {"q": np.zeros(10)})
        with pytest.raises(UsageError, match="next step is at t=120"):
            link.put("out", 240, {"q": np.zeros(10)})
        with pytest.raises(UsageError, match="has shape"):
            link.put("out", 120, {"q": np.zeros(9)})

    monkeypatch.setenv("GRIDLINK_REPLAY_FROM", "240")
    with gridlink.join("air", grid=GRID, cells=GRID.index[1]) as link:
        assert contents(link.get("in", link.restart_time)) == contents(frames[240][1])


def test_whoever_may_read_the_frames_may_read_the_whole_recording(recorded, tmp_path):
    (ordinary := tmp_path / "ordinary").touch()
    modes = {file.stat().st_mode for file in recorded[0].rglob("*") if file.is_file()}
    assert modes == {ordinary.stat().st_mode}


def test_a_replay_has_the_budgets_of_the_run(recorded):
    root, frames = recorded

    def replayed(*parts):
        links = [gridlink.join("air", rank, GRID, cells) for rank, cells in enumerate(parts)]
        return [link.get("in", 120) for link in links]

    def budgets(frames, name):
        return np.array([frame.budget(name) for frame in frames])

    assert not np.allclose(*budgets(frames[120], "ice").sum(axis=0)), "some must fall on land"
    for name in ("x", "ice"):
        live = budgets(frames[120], name)
        np.testing.assert_array_equal(budgets(replayed(*GRID.index), name), live)
        others = budgets(replayed([9, 0], [1, 2, 3], range(4, 9)), name)
        np.testing.assert_allclose(others.sum(axis=0), live.sum(axis=0), rtol=1e-14)

    (root / "in" / "sent").unlink()
    sent, received = replayed(GRID.index[0])[0].budget("x")
    assert np.isnan(sent) and received == frames[120][0].budget("x").received


def test_a_model_that_rolled_back_while_recorded_replays_from_its_checkpoint(
    start_run, tmp_path, monkeypatch
):
    def model(link, end):
        for t in range(link.restart_time, end, 10):
            link.checkpoint(t - t % 20)
            read(link, t)

    run = start_run(pair(air={"checkpoint_every": 20}, max_behind=9))
    with run.join("ocean", grid=stories.GRID) as ocean:
        put(ocean, *range(0, 60, 10))
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "recording"))
    model(crashed := run.join("air", grid=stories.GRID), 40)
    crashed.abort()
    with run.join("air", grid=stories.GRID) as air:
        assert air.restart_time == 20
        model(air, 60)

    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "recording"))
    for start in (0, 20):
        monkeypatch.setenv("GRIDLINK_REPLAY_FROM", str(start))
        with gridlink.join("air", grid=stories.GRID) as air:
            assert air.next_time("ocean") == start
            model(air, 60)
            assert air.restart_time == 40


def test_a_recording_that_is_damaged_or_of_something_else_is_never_used(
    recorded, start_run, monkeypatch
):
    root, _ = recorded
    with pytest.raises(ConfigError, match="another grid or mask"):
        gridlink.join("air", grid=grid_of(5))
    with pytest.raises(ConfigError, match="recording of air"):
        gridlink.join("sea", grid=GRID)

    track = next(root.glob("in/*.frames"))
    content = bytearray(track.read_bytes())
    content[-9] ^= 1
    track.write_bytes(content)
    with gridlink.join("air", grid=GRID) as link:
        link.get("in", 240)
        with pytest.raises(DataLost, match="damaged"):
            link.get("in", 360)

    track.with_suffix(".cells").unlink()
    with pytest.raises(ConfigError, match="never recorded cell"):
        gridlink.join("air", grid=GRID)

    monkeypatch.delenv("GRIDLINK_REPLAY")
    monkeypatch.setenv("GRIDLINK_RECORD", str(root))
    with pytest.raises(ConfigError, match="recording of another run"):
        start_run(RUN).join("air", grid=GRID)


def test_a_fortran_model_runs_alone_from_its_recording(start_run, tmp_path):
    program = build("relay.f90", tmp_path)
    run = start_run(RELAY)
    model = run.start(gridlink_command("record", tmp_path / "recording", "--", program))
    random = np.random.default_rng(3)
    with run.join("source", grid=Grid.rectilinear(range(0, 361, 40), [-90, 0, 90])) as link:
        for t in (0, 60):
            link.put("out", t, {"ice": random_field(random, 2, 2, 9), "u": random.random((2, 9))})
    model.result()
    run.down()
    done = cli("replay", "recording", "--", program, cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "dump").read_bytes() == (run.path / "dump").read_bytes()
