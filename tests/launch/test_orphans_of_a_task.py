"""The shell of a rank's command ends, and leaves a child in a process group of its own."""

import os
import signal

import psutil

from gridlink.launch.strays import is_alive
from tests.harness import wait_until
from tests.support.launch.runs import MODEL
from tests.support.launch.supervising import supervise


def test_a_child_in_its_own_group_ends_with_a_shell_that_is_killed(start_run):
    run = start_run('[components.a]\nranks = 1\ncommand = "timeout 500 sh rank; true"', up=False)
    (run.path / "rank").write_text("echo $$ > pid; exec sleep 500")
    supervisor = supervise(run, "--restarts", 0)
    pid = wait_until(lambda: (run.path / "pid").exists() and (run.path / "pid").read_text())
    rank = psutil.Process(int(pid))
    try:
        os.kill(rank.parent().ppid(), signal.SIGKILL)
        assert supervisor.wait() == 1
        wait_until(lambda: not is_alive(rank))
    finally:
        if is_alive(rank):
            rank.kill()


def test_so_does_one_whose_shell_exits_with_0(start_run):
    command = f"timeout 500 sh helper & until [ -e go ]; do sleep 0.1; done; {MODEL} a 1"
    outputs = 'outputs.state = { every = 1, fields = ["x"] }'
    run = start_run(f'[components.a]\nranks = 1\ncommand = "{command}"\n{outputs}', up=False)
    (run.path / "helper").write_text("echo $$ > pid; exec sleep 500")
    supervisor = supervise(run)
    pid = wait_until(lambda: (run.path / "pid").exists() and (run.path / "pid").read_text())
    helper = psutil.Process(int(pid))
    try:
        (run.path / "go").touch()
        assert supervisor.wait() == 0
        wait_until(lambda: not is_alive(helper))
    finally:
        if is_alive(helper):
            helper.kill()
