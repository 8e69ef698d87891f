"""Slurm signals a job's processes without asking its supervisor, and dead nodes leave locks."""

import pytest

from gridlink.folder import stop_note
from tests.support.launch.scripts import EVERY_READ, notes, with_reader, write
from tests.support.launch.slow_exits import SLOW_TO_LEAVE, UNDER_MPIRUN
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.held import HELD, TERMINATE
from tests.support.slurm.losses import FINISH, lose, output, said
from tests.support.stories import model, pair

# ruff: noqa: F811

_OBEDIENT = """
    signal.signal(signal.SIGTERM, lambda *_: once("told"))
    with join() as link:
        for t in link.times(10):
            if is_last := t == 50 and once("held"):
                until("told")
            link.put("out", t, {"x": [1.0]}), link.checkpoint(t + 10), note(t)
            if is_last:
                break
"""


@pytest.fixture
def obedient(start_run):
    """A run whose ocean, on the second node, makes one more step after SIGTERM and exits with 0."""

    def make(launcher=""):
        ocean = model(
            "ocean", puts=True, command=f"{launcher} python ocean.py", checkpoint_every=10
        )
        run = start_run(f"run.end = 200\n{model('filler', 4, command='true')}{ocean}", up=False)
        write(run, ocean=_OBEDIENT)
        return run

    return make


@pytest.mark.parametrize("launcher", ["exec", "GRIDLINK_RANK=0 srun"])
def test_a_nodes_shutdown_does_not_pass_for_the_end_of_its_model(obedient, submit, launcher):
    run = obedient(launcher)
    steer = HELD + TERMINATE.format("node2", "") + "until grep -qx 50 *.notes; do sleep 0.1; done\n"
    steer += "while squeue --steps --format=%j | grep -q ocean; do sleep 0.1; done; sleep 2\n"
    submit(run, nodes=4, spares=1, steer=steer + lose("node2") + FINISH).result()
    assert "All components finished" in output(run), output(run)
    assert notes(run, "ocean") == EVERY_READ


def test_a_cancelled_job_lets_its_models_finish_a_step_and_stops_in_good_order(obedient, submit):
    submit(run := obedient(), steer=f"{HELD} scancel 1").result()
    assert notes(run, "ocean")[-1] == 50
    assert stop_note.read(run.folder).saved, output(run)


def test_sigterm_to_all_its_steps_leaves_the_run_to_the_next_job(obedient, submit):
    submit(run := obedient(), steer=f"{HELD} scancel --signal=TERM 1").result()
    assert "have been told to end" in output(run), output(run)
    assert notes(run, "ocean") == EVERY_READ


def test_a_job_whose_first_node_is_set_down_is_requeued(obedient, submit):
    steer = f"{HELD} scontrol update nodename=node1 state=down reason=health"
    submit(run := obedient(), no_kill=True, steer=steer).result()
    assert "All components finished" in output(run), output(run)
    assert sorted(set(notes(run, "ocean"))) == EVERY_READ


@pytest.mark.parametrize("lock", ["run.lock", "locks/b1.lock"])
def test_the_next_job_waits_for_a_lock_that_a_dead_node_has_left(obedient, submit, lock):
    run = obedient()
    for flag in ("held", "told"):
        (run.path / flag).touch()
    holder = "import fcntl, sys, time; fcntl.lockf(f := open(sys.argv[1], 'a'), fcntl.LOCK_EX)"
    steer = f"""
        until squeue --noheader --states=running | grep -q .; do sleep 0.05; done
        scontrol update partitionname=all state=down
        {said("Submitted batch job 2")}
        python -c "{holder}; open('locked', 'w'); time.sleep(999)" run/{lock} &
        until [ -e locked ]; do sleep 0.1; done
        scontrol update partitionname=all state=up
        until grep -Eqs "Waiting for the locks|ConfigError" slurm-2.out; do sleep 0.1; done
        kill $!
    """
    submit(run, "--for", "100s", steer=steer).result()
    assert notes(run, "ocean") == EVERY_READ


def test_a_siblings_crash_detaches_no_rank(start_run, submit):
    air = """
        signal.signal(signal.SIGTERM, lambda *_: once("told"))
        with join(2) as link:
            for t in range(link.next_time("ocean"), 200, 10):
                if t == 50 and once(f"held-{rank}"):
                    until("held-0" if rank else "told")
                    if rank:
                        os._exit(1)
                    break
                note(link.get("ocean", t).time)
    """
    run = with_reader(start_run, air, ranks=2, detach_on_close=True)
    submit(run).result()
    assert all(sorted(set(notes(run, "air", rank))) == EVERY_READ for rank in range(2))


def test_a_crash_is_known_by_the_rank_that_failed_first(start_run, submit):
    """A SIGTERM would use up all five restarts. A bug that repeats gets one more, on a spare."""
    keys = {"command": "ulimit -c 0; python ocean.py", "checkpoint_every": 10}
    run = start_run(model("ocean", 2, puts=True, **keys), up=False)
    ocean = """
        with join(2) as link:
            note(0)
            life = len(open(f"ocean.{rank}.notes").readlines())
            once(f"{rank}-{life}"), until(f"0-{life}" if rank else "never")
            os.kill(os.getpid(), signal.SIGSEGV)
    """
    write(run, ocean=ocean)
    submit(run).result()
    assert "RunFailed: ocean was killed by SIGSEGV" in output(run), output(run)
    assert len(notes(run, "ocean", 1)) == 3 and "takes its place" in output(run)


def test_a_rank_that_ignores_sigterm_is_dead_before_its_next_life(start_run, submit):
    text = pair(*({"command": f"python {n}.py", "checkpoint_every": 10} for n in ("ocean", "air")))
    run = start_run(f'storage.recover = "together"\n{text}', up=False)
    ocean = """
        import fcntl
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        fcntl.lockf(file := open("restart-file", "w"), fcntl.LOCK_EX | fcntl.LOCK_NB)
        with join():
            if once("began"):
                until("never")
    """
    write(run, ocean=ocean, air="with join(): until('began'), once('failed') and 1 / 0")
    submit(run).result()
    assert "All components finished" in output(run), output(run)
    assert "BlockingIOError" not in output(run)


def test_ranks_under_mpirun_have_their_time_in_a_job_too(start_run, submit):
    run = start_run(UNDER_MPIRUN, up=False)
    (run.path / "rank").write_text(SLOW_TO_LEAVE)
    steer = "until [ -e 0.ready -a -e 1.ready ]; do sleep 0.1; done"
    submit(run, steer=steer + TERMINATE.format("node1", "run.toml")).result()
    assert len([*run.path.glob("*.handled")]) == 2, output(run)
