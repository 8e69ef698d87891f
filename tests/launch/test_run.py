import signal

import psutil
import pytest

from gridlink.folder import locks
from gridlink.launch.commands import has_launcher
from gridlink.launch.local import is_alive
from tests.harness import cli, wait_until
from tests.support.launch.runs import EVERY_STEP, coupled, reads
from tests.support.launch.supervising import held_at, supervise


def test_a_crashed_pure_consumer_restarts_alone_and_the_run_finishes(start_run):
    run = start_run(coupled(viewer=True), up=False)
    (run.path / "crash-viewer-1-5").touch()
    output = supervise(run).result()
    assert (output.count("viewer 0 begins"), output.count("viewer 1 begins")) == (1, 2)
    assert "[ocean rank 1] ocean 1 begins at 0" in output
    assert reads(run, "atmosphere") == EVERY_STEP
    assert sorted(set(reads(run, "viewer", 1))) == EVERY_STEP
    assert not run.broker_processes()


def test_a_component_that_checkpoints_restarts_whole(start_run):
    run = start_run(coupled(checkpoints=True), up=False)
    (run.path / "crash-ocean-1-6").touch()
    output = supervise(run).result()
    assert (output.count("ocean 0 begins"), output.count("atmosphere 0 begins")) == (2, 1)
    assert reads(run, "atmosphere", 1) == EVERY_STEP


def test_any_other_crash_ends_the_run_with_its_traceback(start_run):
    run = start_run(coupled(), up=False)
    (run.path / "crash-ocean-1-3").touch()
    supervisor = supervise(run, "--quiet")
    assert supervisor.wait() == 1
    assert "RunFailed: ocean rank 1 exited with status 1" in supervisor.output
    assert supervisor.output.rstrip().endswith("ArithmeticError: the model blew up")
    assert not run.broker_processes()


def test_the_root_cause_is_named_even_if_its_victim_exits_first(start_run):
    text = coupled(ranks=1).replace('"60s"', '"1s"')
    slow_exit = (
        'ocean 12; until grep -q PeerLost run/logs/atm*; do sleep 0.1; done; sleep 0.3; exit 3"'
    )
    run = start_run(text.replace('ocean 12"', slow_exit), up=False)
    (run.path / "crash-ocean-0-3").touch()
    supervisor = supervise(run, "--quiet")
    assert supervisor.wait() == 1
    assert "RunFailed: ocean rank 0 exited with status 3" in supervisor.output


def test_restarts_are_bounded(start_run):
    run = start_run('[components.a]\nranks = 1\ncommand = "echo life; kill -KILL $$"', up=False)
    supervisor = supervise(run, "--restarts", 2)
    assert supervisor.wait() == 1
    assert supervisor.output.count("[a rank 0] life") == 3
    assert "a rank 0 was killed by SIGKILL. It had been restarted 2 times" in supervisor.output


def test_a_killed_broker_is_restarted_and_no_step_is_lost(start_run):
    run = start_run(coupled(), up=False)
    supervisor = held_at(run, 5)
    assert "Another `gridlink run`" in cli("run", run.file, "--dir", run.dir).stderr
    run.kill_broker("b0")
    wait_until(lambda: "b0" in run.broker_processes())
    (run.path / "hold-ocean-5").unlink()
    assert "Broker b0 died" in supervisor.result()
    assert reads(run, "ocean") == reads(run, "atmosphere") == EVERY_STEP


def test_sigterm_leaves_no_process_and_the_next_run_resumes(start_run):
    run = start_run(coupled(checkpoints=True), up=False)
    supervisor = held_at(run, 6)
    everyone = [*psutil.Process(supervisor.pid).children(True), *run.broker_processes().values()]
    supervisor.signal(signal.SIGTERM)
    assert supervisor.wait() == 128 + signal.SIGTERM
    assert not any(map(is_alive, everyone))
    (run.path / "hold-ocean-6").unlink()
    assert "ocean 0 begins at 4" in supervise(run).result()
    assert reads(run, "ocean") == [*range(6), *range(4, 12)]


def test_sigterm_while_the_brokers_start_leaves_none(start_run):
    run = start_run(coupled(), up=False)
    (run.path / "hold-ocean-0").touch()
    supervisor = supervise(run)
    wait_until(psutil.Process(supervisor.pid).children)
    supervisor.signal(signal.SIGTERM)
    assert supervisor.wait() == 128 + signal.SIGTERM
    with locks.turn(run.folder):
        assert not run.broker_processes()


def test_down_from_outside_ends_the_run_without_restarts(start_run):
    run = start_run(coupled(checkpoints=True), up=False)
    supervisor = held_at(run, 2)
    run.down()
    assert supervisor.wait() == 1
    assert "RunStopped: The run was stopped from outside" in supervisor.output
    assert "Restarting" not in supervisor.output
    assert not run.broker_processes()


def test_a_stop_that_cuts_a_restart_short_names_the_crash(start_run):
    run = start_run(coupled(checkpoints=True), up=False)
    (run.path / "crash-ocean-0-1").touch()
    supervisor = held_at(run, 2)
    run.down()
    assert supervisor.wait() == 1
    assert "The last crash here: ocean rank 0" in supervisor.output


def test_ranks_get_their_number_and_one_thread_but_a_launcher_runs_once(start_run, monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    report = "echo rank=${GRIDLINK_RANK:-none} threads=$OMP_NUM_THREADS"
    run = start_run(
        f'[components.a]\nranks = 2\ncommand = "{report}"\n'
        '[components.b]\nranks = 8\ncommand = "./mpirun -n 8 model"',
        up=False,
    )
    (run.path / "mpirun").write_text(f"#!/bin/sh\n{report}")
    (run.path / "mpirun").chmod(0o755)
    assert sorted(cli("run", run.file, "--dir", run.dir).stdout.splitlines()) == [
        "[a rank 0] rank=0 threads=1",
        "[a rank 1] rank=1 threads=1",
        "[b] rank=none threads=1",
    ]


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("mpirun -n 4 ./ocean", True),
        ("cd ocean && OMP_NUM_THREADS=2 exec /opt/mpi/bin/mpiexec.hydra -n 4 ./ocean", True),
        ("module load netcdf\nsrun ./ocean", True),
        ("timeout 2h $MPIRUN -n 4 ./ocean", True),
        ("flux run -n 4 ./ocean", True),
        ("ccc_mprun ./ocean", True),
        ("python ocean.py --launcher srun --fast", False),
        ("./srun.sh ocean", False),
        ("python tests/mpirun -v", False),
    ],
)
def test_a_launcher_counts_only_where_the_shell_would_run_it(command, expected):
    assert has_launcher(command) == expected


def test_a_stopped_run_goes_on_with_other_rank_counts(start_run):
    run = start_run(coupled(checkpoints=True, ranks=3), up=False)
    (run.path / "hold-ocean-6").touch()
    first = supervise(run)
    wait_until(lambda: all((run.path / f"ocean.{rank}.held").exists() for rank in range(3)))
    first.signal(signal.SIGTERM)
    first.wait()
    (run.path / "hold-ocean-6").unlink()
    run.file.write_text(coupled(checkpoints=True, ranks=4))
    assert (early := supervise(run)).wait() == 1 and "`gridlink rewind`" in early.output
    assert cli("rewind", "--dir", run.dir).returncode == 0
    assert "All components finished" in supervise(run).result()
    assert reads(run, "ocean", 3) == reads(run, "atmosphere", 3) == list(range(4, 12))
