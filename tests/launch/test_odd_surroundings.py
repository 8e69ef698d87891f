"""A job goes on whatever becomes of its output, and is refused only where it cannot work."""

import errno
import os
import pty
import shutil
import signal
import subprocess
from unittest.mock import Mock

import psutil
import pytest

from gridlink.errors import Timeout
from gridlink.launch import supervisor
from gridlink.launch.launcher import LocalLauncher
from gridlink.util.machine_lost import MachineLost
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.disks.errors import _FAILS
from tests.support.launch.scripts import OCEAN, job, write
from tests.support.launch.slow_exits import SLOW_TO_LEAVE, UNDER_MPIRUN
from tests.support.stories import model, pair


@pytest.fixture
def talkative(start_run):
    """Gives a run whose ocean has printed a megabyte and waits for `go`, and its supervisor."""
    run = start_run(model("ocean", puts=True, command="python ocean.py"), up=False)
    write(run, ocean=f"print(('x' * 99 + '\\n') * 10_000); once('said'); until('go'){OCEAN}")
    started = []

    def start(output):
        words = gridlink_command("run", run.file, "--dir", run.dir)
        started.append(subprocess.Popen(words, stdout=output, stderr=output))
        os.close(output)
        wait_until(lambda: (run.path / "said").exists() or started[0].poll() is not None)
        return run, started[0]

    yield start
    (run.path / "go").touch()
    started[0].kill(), started[0].wait()


@pytest.mark.parametrize("fate", ["full disk", "closed pipe", "closed terminal"])
def test_output_that_cannot_be_written_ends_no_job(talkative, fate):
    reader, writer = pty.openpty() if fate == "closed terminal" else os.pipe()
    os.close(reader)
    if fate == "full disk":
        os.close(writer)
        writer = os.open("/dev/full", os.O_WRONLY)
    run, command = talkative(writer)
    (run.path / "go").touch()
    assert command.wait(PATIENCE) == 0
    assert (run.path / "all-put").exists()


@pytest.mark.parametrize("signalled", [False, True])
def test_output_that_is_not_read_holds_no_job(talkative, signalled):
    reader, writer = os.pipe()
    with open(reader) as unread:
        run, command = talkative(writer)
        if signalled:
            command.terminate()
            assert command.wait(PATIENCE) == 143
        (run.path / "go").touch()
        wait_until(run.folder.stopped_file.exists)
        if not signalled:
            assert unread.read().count("x" * 99) == 10_000
            assert command.wait(PATIENCE) == 0


def test_brokers_start_where_they_may_not_be_tuned(start_run, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("""
import os, socket
def refuse(*_): raise PermissionError(1, "Operation not permitted")
def setsockopt(sock, *words, real=socket.socket.setsockopt):
    (refuse if words[:2] == (socket.IPPROTO_TCP, socket.TCP_CONGESTION) else real)(sock, *words)
os.sched_setscheduler, socket.socket.setsockopt = refuse, setsockopt
os.sched_getaffinity = lambda _: {0}
""")
    run = start_run(model("ocean", puts=True, command="python ocean.py"), up=False)
    write(run, ocean=OCEAN)
    words = gridlink_command("run", run.file, "--dir", run.dir)
    assert "All components finished" in run.start(words, env={"PYTHONPATH": str(tmp_path)}).result()


@pytest.mark.parametrize(
    ("name", "cause"),
    [("/".join(["d" * 100] * 5), "bytes"), ("\udce9t\udce9", "UTF-8"), ("a\\b", "backslash")],
    ids=["long", "latin", "slash"],
)
def test_a_folder_whose_name_cannot_work_is_refused(start_run, name, cause):
    run = start_run(pair({"command": "false"}, {"command": "gridlink archive"}), up=False)
    command = run.start(gridlink_command("run", run.file, "--dir", name))
    assert command.wait() == 1
    assert "ConfigError" in command.output and cause in command.output


def test_an_outage_as_the_brokers_start_is_outwaited(start_run, tmp_path):
    """It begins when the first broker opens its lock."""
    trigger = """
def opening(path, *more, real=os.open, **keywords):
    if str(path).endswith("b0.lock") and not os.access(here + "/begun", os.F_OK):
        os.mkdir(here + "/begun"), os.mkdir(here + "/outage")
    return real(path, *more, **keywords)
os.open = opening
"""
    (tmp_path / "sitecustomize.py").write_text(_FAILS.format(errno.ESTALE) + trigger)
    (failures := tmp_path / "failures").touch()
    run = start_run(model("ocean", puts=True, command="python ocean.py"), up=False)
    write(run, ocean=OCEAN)
    words = gridlink_command("run", run.file, "--dir", run.dir)
    command = run.start(words, env={"PYTHONPATH": str(tmp_path)})
    wait_until(lambda: failures.stat().st_size > 30 or not command.alive)
    (tmp_path / "outage").rmdir()
    assert "All components finished" in command.result()


@pytest.mark.parametrize("quorum", [True, False])
def test_a_coordinator_whose_records_stall_is_waited_for(start_run, quorum):
    run = start_run(pair({"command": "true"}), up=False)
    launcher = LocalLauncher(run.spec, run.folder)
    launcher.losses = lambda _: Mock(quorum=quorum)
    asker = supervisor.Follower(launcher, None, 0, None)
    asker._patience = 0
    question = Mock(side_effect=[Timeout("No answer."), Timeout("No answer."), "heard"])
    if quorum:
        assert asker._ask(question) == "heard"
    else:
        with pytest.raises(MachineLost):
            asker._ask(question)


def test_gridlinks_own_components_outlive_a_request_to_the_models(start_run):
    text = pair({"command": "python ocean.py"}, {"command": "exec gridlink archive"})
    run = start_run(f'run.start = "2030-01-01"\n{text}', up=False)
    write(run, ocean=OCEAN.replace("    for t", "    until('go')\n    for t"))
    command = job(run)
    wait_until(run.folder.manifest_file.exists)
    pid = wait_until(lambda: next(r.pid for r in run.status().ranks if r.component == "air"))
    archiver = psutil.Process(pid)
    for number in (signal.SIGUSR1, signal.SIGUSR2):
        archiver.send_signal(number)
    (run.path / "go").touch()
    assert "Restarting" not in command.result()


@pytest.mark.skipif(not shutil.which("ompi_info"), reason="needs Open MPI")
def test_ranks_under_mpirun_have_their_time_after_sigterm(start_run):
    run = start_run(UNDER_MPIRUN, up=False)
    (run.path / "rank").write_text(SLOW_TO_LEAVE)
    command = job(run)
    wait_until(lambda: len([*run.path.glob("*.ready")]) == 2)
    command.popen.terminate()
    assert command.wait() == 143
    assert len([*run.path.glob("*.handled")]) == 2
