"""`run` does not stop the brokers under a run file's reader that the user has started."""

import time
from itertools import count

import pytest

from gridlink import Grid, RunStopped, Timeout
from gridlink.client import admin
from gridlink.launch.supervision.unlaunched import Unlaunched
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.launch.scripts import job, write
from tests.support.stories import model, pair

OCEAN = """
with join() as link:
    once("up"), until("joined")
    for t in 0, 10: link.put("out", t, {"x": [float(t)]})
"""


@pytest.mark.parametrize("reads", [True, False])
def test_a_job_waits_for_its_last_reads_unless_it_stalls(start_run, reads):
    settings = "" if reads else 'timeouts = { lost = "15s", stalled = "20s" }\n'
    run = start_run(settings + pair({"command": "python ocean.py"}, max_behind=8), up=False)
    write(run, ocean=OCEAN)
    command = job(run)
    wait_until((run.path / "up").exists)
    with run.join("air", grid=Grid.rectilinear([0, 1], [0, 1])) as air:
        (run.path / "joined").touch()
        assert air.get("ocean", 0).time == 0
        wait_until(lambda: "Waiting for air" in command.output or not command.alive)
        if reads:
            assert air.get("ocean", 10)["x"] == 10 and command.alive
        else:
            assert "air has stalled" in command.result()
            air.abort()
    command.result()


def test_a_producer_that_puts_for_ever_holds_no_job(start_run):
    run = start_run(pair(air={"command": "python air.py", "detach_on_close": True}), up=False)
    write(run, air="with join() as link: once('up'), link.get('ocean', 0)")
    command, times = job(run), count(0, 10)
    wait_until((run.path / "up").exists)
    ocean = run.join("ocean", grid=Grid.rectilinear([0, 1], [0, 1]))

    def put():
        ocean.put("out", next(times), {"x": [[0.0]]})

    with pytest.raises(RunStopped), ocean:
        wait_until(put)
    command.result()


def test_a_job_waits_for_a_checkpoint_after_the_last_read(start_run):
    text = pair({"command": "python ocean.py"}, {"checkpoint_every": 20})
    run = start_run('timeouts = { lost = "15s", stalled = "20s" }\n' + text, up=False)
    write(run, ocean='with join(): once("up"), until("joined")')
    command = job(run)
    wait_until((run.path / "up").exists)
    with run.join("air", grid=Grid.rectilinear([0, 1], [0, 1])) as air:
        (run.path / "joined").touch()
        assert "air has stalled" in command.result()
        air.abort()


def test_a_job_waits_for_the_reader_of_a_closed_producer_that_it_did_not_start(start_run):
    text = pair(max_behind=8) + model("land", puts=True, command="python land.py")
    run = start_run('timeouts = { lost = "15s", stalled = "20s" }\n' + text, up=False)
    write(run, land='with join(): once("up"), until("joined")')
    command, grid = job(run), Grid.rectilinear([0, 1], [0, 1])
    wait_until((run.path / "up").exists)
    with run.join("air", grid=grid) as air:
        with run.join("ocean", grid=grid) as ocean:
            for t in 0, 10, 20:
                ocean.put("out", t, {"x": [[0.0]]})
        air.get("ocean", 0)
        (run.path / "joined").touch()
        assert "air has stalled" in command.result()
        air.abort()


@pytest.mark.parametrize("state", ["absent", "lost", None], ids=["unheard", "moved", "timeout"])
def test_a_status_from_amid_a_failover_ends_no_wait(start_run, monkeypatch, state):
    run = start_run(pair({"command": "python ocean.py"}))
    status = admin.status

    def amid_a_failover(*arguments):
        if not state:
            raise Timeout("No coordinator answered.")
        found = status(*arguments)
        (air,) = (rank for rank in found.ranks if rank.component == "air")
        air.state, air.pid = state, 0
        return found

    with run.join("air", grid=Grid.rectilinear([0, 1], [0, 1])):
        monkeypatch.setattr(admin, "status", amid_a_failover)
        assert Unlaunched(run.spec, RunFolder(run.dir)).are_at_work()
        monkeypatch.undo()


@pytest.mark.parametrize("end", ["close", "abort"])
def test_a_reader_of_an_earlier_job_is_not_awaited(start_run, end):
    """`lost` is longer than the test may take."""
    settings = 'timeouts = { lost = "1h", stalled = "2h" }\n'
    run = start_run(settings + pair({"command": "python ocean.py"}, max_behind=8), up=False)
    write(run, ocean=OCEAN)
    command = job(run)
    wait_until((run.path / "up").exists)
    air = run.join("air", grid=Grid.rectilinear([0, 1], [0, 1]))
    (run.path / "joined").touch()
    air.get("ocean", 0), getattr(air, end)()
    command.result()
    assert "air has unread steps" in job(run).result()


def test_a_suspension_of_the_job_is_no_stall_of_its_reader(start_run, monkeypatch):
    run = start_run('timeouts = { lost = "15s", stalled = "20s" }\n' + pair({"command": "true"}))
    with run.join("air", grid=Grid.rectilinear([0, 1], [0, 1])):
        unlaunched = Unlaunched(run.spec, RunFolder(run.dir))
        assert unlaunched.are_at_work()
        monkeypatch.setattr(time, "monotonic", lambda now=time.monotonic: now() + 3600)
        waits = unlaunched.are_at_work()
        monkeypatch.undo()
    assert waits
