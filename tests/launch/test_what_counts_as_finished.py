"""A launched rank is running, finished or missing, whatever its task's status suggests."""

import pytest

from gridlink.client import admin
from gridlink.launch import supervisor
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import LocalLauncher
from gridlink.launch.supervision import chain
from gridlink.wire.status import ComponentStatus, RankStatus, Status
from tests.harness import wait_until
from tests.support.launch.scripts import EVERY_READ, job, notes, with_reader, write
from tests.support.restart.detaching import detached
from tests.support.stories import GRID, exchange, model, pair


@pytest.mark.parametrize(
    ("settings", "failure"),
    [
        ("", "with link: 1 / 0"),
        ("", "1 / 0"),
        ("", "link.abort(); sys.exit()"),
        ("run.end = 200", "os.kill(os.getpid(), signal.SIGKILL)"),
        ("run.end = 200", "sys.exit(3)"),
    ],
)
def test_a_crash_that_a_pipe_hides_is_restarted(start_run, settings, failure):
    air = f"""
        link = join()
        for t in range(link.next_time("ocean"), 200, 10):
            if t == 180 and once("failed"):
                {failure}
            note(link.get("ocean", t).time)
        link.close()
    """
    run = with_reader(start_run, air, settings, command="python air.py 2>&1 | cat")
    assert "air rank 0 gave the status 0, but had" in job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


@pytest.mark.parametrize(
    ("end", "air"),
    [
        (200, 'link = join()\nfor t in link.times(10): note(link.get("ocean", t).time)'),
        (
            400,
            """
            try:
                with join() as link:
                    for t in link.times(10): note(link.get("ocean", t).time)
            except gridlink.EndOfStream: pass
            """,
        ),
    ],
)
def test_a_reader_that_has_had_every_step_need_not_close(start_run, end, air):
    run = with_reader(start_run, air, f"run.end = {end}")
    assert "Restarting" not in job(run).result()
    assert notes(run, "air") == EVERY_READ


def test_a_component_that_must_close_has_crashed_if_it_does_not(start_run):
    run = start_run(model("ocean", puts=True, command="python ocean.py"), up=False)
    write(run, ocean="join(), os._exit(0)")
    launcher = LocalLauncher(run.spec, run.folder)
    launcher.must_close = ["ocean"]
    with pytest.raises(RunFailed, match="had not ended its coupling"):
        supervisor.run(launcher, cwd=run.path)


def test_a_dead_rank_is_restarted_though_its_launcher_hangs(start_run):
    air = """
        with join() as link:
            for t in range(link.next_time("ocean"), 200, 10):
                if t == 50 and once("failed"):
                    os._exit(1)
                note(link.get("ocean", t).time)
    """
    run = with_reader(start_run, air, 'timeouts.lost = "30s"', command="python air.py || sleep 999")
    assert "has not exited, though rank 0 has left the run" in job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


@pytest.mark.parametrize("checkpoints", [{}, {"checkpoint_every": 200}])
def test_a_close_that_a_crash_follows_detaches_nothing(start_run, checkpoints):
    air = """
        with join() as link:
            for t in range(0 if link.spec.checkpoint_every else link.next_time("ocean"), 200, 10):
                if failing := t == 50 and once("failed"):
                    break
                note(link.get("ocean", t).time)
        sys.exit(failing)
    """
    run = with_reader(start_run, air, detach_on_close=True, **checkpoints)
    job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


@pytest.mark.parametrize(
    "air",
    [
        "with join(): sys.exit(0)",
        "link = join()\ntry: 1 / 0\nexcept ZeroDivisionError: link.close()",
        "join().close()\nuntil('all-put')",
    ],
)
def test_a_close_that_was_meant_detaches(start_run, air):
    run = with_reader(start_run, air, 'timeouts.lost = "6s"', detach_on_close=True)
    assert "Restarting" not in job(run).result()


def test_so_does_an_exit_with_0_without_a_supervisor(start_run):
    run = start_run(pair(air={"detach_on_close": True}))
    with pytest.raises(SystemExit), run.join("air", grid=GRID) as air:
        exchange(run.join("ocean", grid=GRID), air, 0)
        raise SystemExit(0)
    assert detached(run) == ["air"]


@pytest.mark.parametrize("next_job", [False, True])
def test_a_close_during_an_error_does_not_say_that_the_last_frame_was_dealt_with(
    start_run, next_job
):
    run = start_run(pair())
    exchange(run.join("ocean", grid=GRID), air := run.join("air", grid=GRID), 0, 10)
    with pytest.raises(ArithmeticError):
        try:
            raise ArithmeticError
        finally:
            air.close()
    if next_job:
        run.down(), run.up()
    assert run.join("air", grid=GRID).closed_at("ocean") == 0


@pytest.mark.parametrize(("every", "crashes"), [(100, (180, 110)), (1, (3, 7))])
def test_crashes_at_two_steps_are_not_taken_for_one(start_run, every, crashes):
    """The second comes in a replay, or before the next put."""
    text = model("ocean", puts=True, command="python ocean.py", checkpoint_every=every)
    run = start_run(f"run.end = {max(2 * every, 10)}\n{text}", up=False)
    ocean = f"""
        fatal = next((t for t in {crashes} if once(str(t))), None)
        with join() as link:
            for t in link.times(1):
                if link.checkpoint_due(t): link.checkpoint(t)
                if link.due("out", t): link.put("out", t, dict(x=[1.0]))
                assert t != fatal
    """
    write(run, ocean=ocean)
    assert job(run).result().count("Restarting it") == 2


def test_a_mismatch_that_no_rewind_cures_ends_the_run(start_run):
    keys = {"command": "python ocean.py", "checkpoint_every": 20, "replay": "rewind"}
    run = start_run(model("ocean", puts=True, **keys), up=False)
    ocean = """
        note(0)
        with join() as link:
            for t in range(max(0, link.restart_time - 10), 30, 10):
                if link.checkpoint_due(t): link.checkpoint(t)
                link.put("out", t, {"x": [float(link.restart_time)]})
            os._exit(1)
    """
    write(run, ocean=ocean)
    command = job(run, "--restarts", 2)
    wait_until(lambda: not command.alive or command.output.count("Rewound to") > 2)
    assert len(notes(run, "ocean")) <= 3 and command.wait() == 1
    assert "ReplayMismatch" in command.output


def test_a_close_at_the_end_of_a_job_misleads_nobody(start_run):
    text = pair(
        {"ranks": 2, "command": "python ocean.py", "checkpoint_every": 20},
        {"command": "python air.py", "puts": True},
    )
    run = start_run(text, up=False)
    ocean = """
        with join(2) as link:
            for t in link.times(10):
                link.put("out", t, {"x": [1.0]})
            if rank and once("failed"):
                until("closed"), until("read"), os._exit(1)
            link.checkpoint(20)
        once("closed")
    """
    air = """
        with join() as link:
            for t in link.times(10):
                link.put("out", t, {"x": [1.0]}), link.get("ocean", t)
        once("read")
    """
    write(run, ocean=ocean, air=air)
    assert (command := job(run, "--for", "20s")).wait() == 75, command.output


def test_a_detached_reader_does_not_hide_a_chains_progress(start_run):
    run = start_run(pair(air={"checkpoint_every": 10}), up=False)
    run.dir.mkdir()
    air = ComponentStatus(name="air", ranks=1, joined=0, time=None, detached=True)
    for unput in (100, 200, 300, 400):
        ocean = RankStatus(component="ocean", rank=0, outputs={"out": unput})
        admin.keep(run.folder, Status(run="", components=[air], ranks=[ocean]))
        chain.require_progress(run.spec, run.folder, finished=False)
    assert (run.dir / "progress").read_text() == "400 0"
