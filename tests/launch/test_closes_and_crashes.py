"""No clock or pipe turns a crash into a detach, and a reader that has had every step is done."""

import pytest

from tests.support.launch.closing import CLOSING_IN_FINALLY, reading
from tests.support.launch.scripts import EVERY_READ, job, notes, with_reader
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.held import HELD, TERMINATE
from tests.support.slurm.losses import FINISH, lose, output


def test_a_crash_detaches_nothing_however_long_it_takes(start_run):
    air, command = CLOSING_IN_FINALLY.format(50, "1 / 0") + "main()", "sh air.sh"
    run = with_reader(start_run, air, 'timeouts.lost = "8s"', command=command, detach_on_close=True)
    (run.path / "air.sh").write_text("python air.py || { sleep 6; exit 1; }")
    job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


@pytest.mark.parametrize(("time", "failure"), [(50, "1 / 0"), (180, "1 / 0"), (50, "sys.exit(3)")])
def test_a_close_in_finally_and_a_pipe_together_hide_no_crash(start_run, time, failure):
    air = CLOSING_IN_FINALLY.format(time, failure) + "main()"
    run = with_reader(start_run, air, command="python air.py | cat", detach_on_close=time == 50)
    assert "gave the status 0, but had left on" in job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


def test_the_status_of_a_pipe_confirms_no_close_during_an_error(start_run):
    air = CLOSING_IN_FINALLY.format(180, "1 / 0") + "try: main()\nexcept Exception: sys.exit(1)"
    run = with_reader(start_run, air, command="python air.py | cat", detach_on_close=True)
    job(run).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


def test_a_hidden_crash_at_work_on_the_last_frame_is_restarted(start_run):
    air = """
        with join() as link:
            for t in range(link.next_time("ocean"), 200, 10): link.get("ocean", t)
            assert not once("failed")
    """
    run = with_reader(start_run, air, command="python air.py | cat")
    assert "had left on AssertionError" in job(run).result()


@pytest.mark.parametrize(
    "air",
    [
        """
        def frames():
            with join() as link:
                for t in link.times(10): yield link.get("ocean", t)
        for _, frame in zip(range(20), frames()): note(frame.time)
        """,
        """
        try:
            with join() as link:
                times = iter(link.times(10))
                while True: note(link.get("ocean", next(times)).time)
        except StopIteration: pass
        """,
        """
        import code
        link = join()
        for t in link.times(10): note(link.get("ocean", t).time)
        code.InteractiveInterpreter().runsource("1 / 0")
        """,
    ],
    ids=["generator", "caught", "in a console"],
)
def test_a_harmless_exception_after_the_last_read_is_no_crash(start_run, air):
    assert "Restarting" not in job(run := with_reader(start_run, air)).result()
    assert notes(run, "air") == EVERY_READ


@pytest.mark.parametrize("keys", ["lag = 10", 'lag = 10, every = 50, reduce = "mean"'])
def test_a_lagged_reader_need_not_read_past_the_end(start_run, keys):
    air = 'link = join()\nfor t in link.times(10): link.due("sea", t) and link.get("sea", t)'
    run = reading(start_run, air, f'inputs.sea = {{ from = "ocean.out", {keys} }}')
    assert "Restarting" not in job(run).result()


def test_an_input_that_has_ended_hides_no_death_among_the_reads_of_another(start_run):
    air = """
        link = join()
        for t in range(link.next_time("sea"), 200, 10):
            if t == 180 and once("failed"): os.kill(os.getpid(), signal.SIGKILL)
            for name_ in ("sea", "rare"): link.due(name_, t) and link.get(name_, t)
            note(t)
    """
    keys = 'inputs.sea = "ocean.out"\ninputs.rare = { from = "ocean.out", every = 100 }'
    job(run := reading(start_run, air, keys, "python air.py | cat")).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ


@pytest.mark.parametrize("handler", ["sys.exit(0)", "once('told')"])
def test_a_slow_shutdown_of_its_node_detaches_no_reader(start_run, submit, handler):  # noqa: F811
    air = f"""
        signal.signal(signal.SIGTERM, lambda *_: {handler})
        with join() as link:
            for t in range(link.next_time("sea"), 200, 10):
                if t == 50 and not os.path.exists("held"):
                    pathlib.Path("node").write_text(os.uname().nodename)
                    once("held"), until("told"), sys.exit(0)
                note(link.get("sea", t).time)
    """
    keys = 'inputs.sea = "ocean.out"\ndetach_on_close = true'
    run = reading(start_run, air, keys, "exec python air.py", 'timeouts.lost = "12s"')
    steer = HELD + TERMINATE.format("$(cat node)", "") + "sleep 9\n" + lose("$(cat node)")
    submit(run, nodes=3, spares=1, steer=steer + FINISH).result()
    assert sorted(set(notes(run, "air"))) == EVERY_READ, output(run)
