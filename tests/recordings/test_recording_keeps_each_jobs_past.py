"""A replay gives each read what it had in the run, whatever later jobs or earlier lives did."""

import os
import shutil
import signal

import numpy as np
import psutil
import pytest

import gridlink
from gridlink.client.offline.recording_file import RecordingFile
from tests.harness import cli, wait_until
from tests.support.archive.adoption import adopt
from tests.support.archive.restored_jobs import restore
from tests.support.edits.editing import edit
from tests.support.verdict import open_bug, outcome, promised

EDGES = np.linspace(0, 360, 5), np.linspace(-90, 90, 3)
GRID = gridlink.Grid.rectilinear(*EDGES)
TEXT = """
[components.ocean]
ranks = 1
checkpoint_every = 8
outputs.out = { every = 2, fields = ["x"] }
[components.air]
ranks = 1
checkpoint_every = 8
inputs.sea = { from = "ocean.out", every = 4, reduce = "mean", max_behind = 9 }
"""


def put(run, begin, end, value=0, grid=GRID):
    with run.join("ocean", grid=grid) as link:
        for t in range(begin, end, link.spec.outputs["out"].every):
            link.put("out", t, {"x": np.full(GRID.shape, value + t, float)})
            if link.checkpoint_due(later := t + link.spec.outputs["out"].every):
                link.checkpoint(later)


def read(link, begin, end):
    found = [link.coverage("sea").tolist()]
    for t in range(begin, end, 4):
        if link.due("sea", t):
            frame = link.get("sea", t)
            found.append((t, frame.window, frame["x"].round(9).tolist()))
        if link.checkpoint_due(t + 4):
            link.checkpoint(t + 4)
    return found


@pytest.fixture
def air(monkeypatch, tmp_path):
    """Its link: recorded in that run, or else replayed."""

    def join(run=None, since=0, **where):
        with monkeypatch.context() as patch:
            patch.setenv("GRIDLINK_RECORD" if run else "GRIDLINK_REPLAY", str(tmp_path / "tape"))
            patch.setenv("GRIDLINK_REPLAY_FROM", str(since))
            return (run or gridlink).join("air", grid=GRID, **where)

    return join


def recorded_job(run, air, begin, end, **how):
    put(run, begin, end, **how)
    with air(run) as link:
        found = read(link, begin, end)
    run.down()
    return found


def test_reads_from_before_an_edit_of_the_period_keep_their_windows(start_run, air):
    live = recorded_job(run := start_run(TEXT), air, 0, 16)
    edit(run, TEXT.replace("{ every = 2", "{ every = 1")).up()
    live += recorded_job(run, air, 16, 32)[1:]
    assert live[1][:2] == (4, (2, 4)) and live[-1][:2] == (28, (25, 28))
    assert read(air(), 0, 32) == live


@pytest.mark.parametrize(
    "text",
    [TEXT, TEXT.replace("checkpoint_every = 8\ninputs", "inputs")],
    ids=["checkpoints", "none"],
)
def test_each_job_keeps_its_coverage(start_run, air, text):
    def coast(land):
        return gridlink.Grid.rectilinear(*EDGES, GRID.index >= land)

    first = recorded_job(run := start_run(text), air, 0, 8, grid=coast(1))
    done = cli("up", run.file, "--dir", run.dir, "--remask", "--simulate-machines")
    assert done.returncode == 0, done.stderr
    second = recorded_job(run, air, 8, 16, grid=coast(3))
    assert first[0] != second[0]
    assert (read(air(), 0, 8), read(air(since=8), 8, 16)) == (first, second)


def test_a_rank_without_cells_makes_a_read_again(start_run, air):
    put(run := start_run(TEXT.replace("air]\nranks = 1", "air]\nranks = 2")), 0, 8)
    for _ in range(2):
        links = [
            air(run, rank=k, cells=cells) for k, cells in enumerate(np.split(np.arange(8), [8]))
        ]
        assert [link.get("sea", 4)["x"].size for link in links] == [8, 0]
        for link in links:
            link.abort()


def test_a_damaged_budget_is_not_replayed_as_nan(start_run, air, tmp_path):
    recorded_job(start_run(TEXT.replace("max_behind", "budget = true, max_behind")), air, 0, 8)
    sent = tmp_path / "tape/sea/sent"
    sent.write_bytes(sent.read_bytes()[:-2] + b"??")
    with pytest.raises(gridlink.DataLost, match="damaged"):
        air().get("sea", 4)


def freeze_in_a_get(tape, method):
    """The last call of that method for the frame at t=12: before its file is open, or after."""
    real, calls = getattr(RecordingFile, method), []

    def freezing(file, t, *rest):
        calls.append(t)
        if t == 12 and calls.count(t) == 2:
            os.kill(os.getpid(), signal.SIGSTOP)
        return real(file, t, *rest)

    setattr(RecordingFile, method, freezing)
    os.environ["GRIDLINK_RECORD"] = str(tape)
    with gridlink.join("air", grid=GRID) as link:
        read(link, 0, 16)


@pytest.mark.parametrize("method", ["_place", "_checksum"])
def test_a_rank_that_wakes_after_a_rewind_changes_nothing(start_run, air, tmp_path, method):
    put(run := start_run(TEXT), 0, 16)
    old = run.spawn(freeze_in_a_get, tmp_path / "tape", method)
    wait_until(lambda: psutil.Process(old.pid).status() == psutil.STATUS_STOPPED)
    run.down()
    assert cli("rewind", "--dir", run.dir, "--to", 8).returncode == 0
    live = recorded_job(run.up(), air, 8, 24, value=100)
    old.resume(), old.wait()
    assert read(air(since=8), 8, 24) == live


def rewind(run, to):
    done = cli("rewind", "--dir", run.dir, "--to", to)
    assert done.returncode == 0, done.stderr


def remasked_job(run, air, begin, end, land):
    done = cli("up", run.file, "--dir", run.dir, "--remask", "--simulate-machines")
    assert done.returncode == 0, done.stderr
    grid = gridlink.Grid.rectilinear(*EDGES, GRID.index >= land)
    return recorded_job(run, air, begin, end, grid=grid)


@pytest.mark.parametrize("way", ["rewind", "backup"])
def test_an_abandoned_job_takes_its_coverage_with_it(start_run, air, tmp_path, way):
    text = "storage.keep_checkpoints = 9" + TEXT.replace('reduce = "mean"', "lag = 8")
    coast = gridlink.Grid.rectilinear(*EDGES, GRID.index >= 1)
    recorded_job(run := start_run(text), air, 0, 16, grid=coast)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    recorded_job(run.up(), air, 16, 24, grid=coast)
    abandoned = remasked_job(run, air, 24, 32, 3)
    rewind(run, 16) if way == "rewind" else restore(run, tmp_path)
    live = remasked_job(run, air, 16, 32, 1)
    assert read(air(since=24), 24, 32)[0] == live[0] != abandoned[0]


def test_a_lagged_mean_keeps_its_windows_across_an_edit_of_the_period(start_run, air):
    text = TEXT.replace("max_behind", "lag = 2, max_behind")
    live = recorded_job(run := start_run(text), air, 0, 16)
    edit(run, text.replace("{ every = 2", "{ every = 1")).up()
    live += recorded_job(run, air, 16, 32)[1:]
    assert read(air(), 0, 32) == live


def test_an_edit_that_comes_sooner_after_a_backup_has_its_own_windows(start_run, air, tmp_path):
    faster = TEXT.replace("{ every = 2", "{ every = 1")
    recorded_job(run := start_run(TEXT), air, 0, 8)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    recorded_job(run.up(), air, 8, 24)
    live = recorded_job(edit(restore(run, tmp_path), faster).up(), air, 8, 24, value=100)
    assert read(air(since=8), 8, 24) == live


def test_a_damaged_window_is_not_guessed(start_run, air, tmp_path):
    live, windows = recorded_job(start_run(TEXT), air, 0, 8), tmp_path / "tape/sea/windows"
    windows.write_bytes(windows.read_bytes()[:-2] + b"??")
    with pytest.raises(gridlink.DataLost, match="damaged"):
        air().get("sea", 4)
    windows.unlink()  # As 0.6.0 left it.
    assert read(air(), 0, 8) == live


@pytest.mark.parametrize("value", [0, 100], ids=["that agreed", "that differed"])
@pytest.mark.parametrize("trials", [1, 2])
def test_a_return_to_a_newer_backup_replays_no_frame_of_a_trial(
    start_run, air, tmp_path, value, trials
):
    first = recorded_job(run := start_run(TEXT), air, 0, 8)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    recorded_job(run.up(), air, 8, 16)
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    older = (tmp_path / "backup").rename(tmp_path / "older")
    for _ in range(trials):
        shutil.copytree(older, tmp_path / "backup", symlinks=True)
        recorded_job(restore(run, tmp_path).up(), air, 8, 16, value=value)
    (tmp_path / "newer").rename(tmp_path / "backup")
    third = recorded_job(restore(run, tmp_path).up(), air, 16, 24)
    assert (read(air(), 0, 8), read(air(since=16), 16, 24)) == (first, third)
    with pytest.raises(gridlink.DataLost):
        read(air(since=8), 8, 16)


def as_left_by_0_6_0(run, tape):
    """That release noted only which life had last begun to record, before its first frame."""
    place, life = run.folder.seal_name(), os.urandom(8).hex()
    (note := run.dir / "lives" / place / life).parent.mkdir(parents=True, exist_ok=True)
    note.touch(), (tape / ".life").write_text(f"{place}-{life}")
    began = run.folder.manifest_file.stat().st_mtime_ns
    os.utime(tape / ".life", ns=(began, began))
    shutil.rmtree(tape / ".gridlink"), shutil.rmtree(run.dir / "archive-folders")


@pytest.mark.parametrize("history", ["a trial", "a trial that was upgraded", "a lasting restore"])
def test_frames_that_0_6_0_replaced_stay_only_in_the_history_that_replaced_them(
    start_run, air, tmp_path, history
):
    tape, has_gone_on = tmp_path / "tape", history == "a lasting restore"
    first = recorded_job(run := start_run(TEXT), air, 0, 8)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    recorded_job(run.up(), air, 8, 16)
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    second = recorded_job(restore(run, tmp_path).up(), air, 8, 16, value=100)
    if has_gone_on:
        shutil.rmtree(tmp_path / "newer")
        shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
        recorded_job(run.up(), air, 16, 24, value=200)
    as_left_by_0_6_0(run, tape)
    if has_gone_on:  # The user vouches for the frames.
        (tape / "rewound").rename(tmp_path / "rewound")
    if "upgraded" in history:
        adopt(run, tape)
    shutil.rmtree(tmp_path / "newer/archive-folders")
    (tmp_path / "newer").rename(tmp_path / "backup")
    restore(run, tmp_path, adopts=False)
    if not has_gone_on:
        with pytest.raises(gridlink.ConfigError, match="gridlink adopt"):
            air(run.up())
        run.down()
    adopt(run, tape)
    third = recorded_job(run.up(), air, 16, 24)
    assert (read(air(), 0, 8), read(air(since=16), 16, 24)) == (first, third)
    if has_gone_on:
        assert read(air(since=8), 8, 16) == second
    else:
        with pytest.raises(gridlink.DataLost):
            read(air(since=8), 8, 16)


@pytest.mark.parametrize("restored", ["the first history", "the second"])
def test_frames_that_an_earlier_job_of_0_6_0_replaced_are_not_taken_on_trust(
    start_run, air, tmp_path, restored
):
    """The two cases leave the same files, and only in the second are the frames the run's own."""
    tape = tmp_path / "tape"
    first = recorded_job(run := start_run(TEXT), air, 0, 8)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    recorded_job(run.up(), air, 8, 16)
    shutil.copytree(run.dir, tmp_path / "the first history", symlinks=True)
    second = recorded_job(restore(run, tmp_path).up(), air, 8, 16, value=100)
    shutil.copytree(run.dir, tmp_path / "the second", symlinks=True)
    recorded_job(run.up(), air, 16, 24, value=200)
    as_left_by_0_6_0(run, tape)
    shutil.rmtree(tmp_path / restored / "archive-folders")
    (tmp_path / restored).rename(tmp_path / "backup")
    restore(run, tmp_path, adopts=False)
    done = cli("adopt", "--dir", run.dir, tape)
    assert done.returncode == 1 and "from t=8 on" in done.stderr and "rewound" in done.stderr
    with pytest.raises(gridlink.ConfigError, match="Record into another folder"):
        air(run.up())
    assert (read(air(), 0, 8), read(air(since=8), 8, 16)) == (first, second)


def test_frames_that_0_6_0_made_again_after_a_rewind_are_the_runs_own(start_run, air, tmp_path):
    tape = tmp_path / "tape"
    first = recorded_job(run := start_run(TEXT), air, 0, 16)[:2]
    rewind(run, 8)
    second = recorded_job(run.up(), air, 8, 16, value=100)
    recorded_job(run.up(), air, 16, 24)
    as_left_by_0_6_0(run, tape)
    (tape / "history").write_text("1")
    last = recorded_job(run.up(), air, 24, 32)
    assert (read(air(), 0, 8), read(air(since=8), 8, 16)) == (first, second)
    assert read(air(since=24), 24, 32) == last


@open_bug("a-trial-of-0-6-0-recorded-a-job-that-the-run-had-not")
def test_frames_that_only_a_trial_of_0_6_0_recorded_do_not_stay(start_run, air, tmp_path):
    tape = tmp_path / "tape"
    recorded_job(run := start_run(TEXT), air, 0, 8)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    put(run.up(), 8, 16)
    with run.join("air", grid=GRID) as unrecorded:
        own = read(unrecorded, 8, 16)
    run.down()
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    recorded_job(restore(run, tmp_path).up(), air, 8, 16, value=100)
    as_left_by_0_6_0(run, tape)
    shutil.rmtree(tmp_path / "newer/archive-folders")
    (tmp_path / "newer").rename(tmp_path / "backup")
    adopt(restore(run, tmp_path, adopts=False), tape)
    recorded_job(run.up(), air, 16, 24)
    got = outcome(read, air(since=8), 8, 16)
    promised(isinstance(got, gridlink.DataLost) or got == own, f"{got} for {own}")
