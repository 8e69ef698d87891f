"""No test disturbs another, and a hang says what it was waiting for."""

import os
import socket
import subprocess
import sys

import pytest

from tests.harness import wait_until
from tests.support import ports
from tests.support.launch.runs import coupled

TWO_TESTS = """
import threading

import gridlink
from tests.harness import wait_until
from tests.support.launch.runs import coupled

def has_link():
    return any(thread.name == "gridlink" for thread in threading.enumerate())

def test_that_leaves_a_link_open(start_run):
    grid = gridlink.Grid.rectilinear([0, 180, 360], [-90, 90])
    gridlink.join("ocean", grid=grid, run=start_run(coupled(ranks=1)).dir)
    assert has_link()

def test_that_follows():
    wait_until(lambda: not has_link(), 60)
"""


def test_a_link_that_a_test_leaves_open_ends_with_it(start_run):
    run = start_run(coupled(), up=False)
    (file := run.path / "test_two.py").write_text(TWO_TESTS)
    options = "-p", "tests.conftest", "--rootdir", run.path, "--basetemp", run.path / "scratch"
    assert "2 passed" in run.start([sys.executable, "-m", "pytest", *options, file]).result()


def test_a_hang_shows_the_output_the_children_and_the_callers(start_run):
    text = """
        import socket, subprocess
        listener = socket.create_server(("127.0.0.1", 0))
        child = subprocess.Popen(["sleep", "600"])
        print(listener.getsockname()[1])
        caller = listener.accept()
        print("called")
        child.wait()
    """
    process = start_run(coupled(), up=False).script(f"if True:{text}")
    wait_until(lambda: process.output.endswith("\n"))
    with socket.create_connection(("127.0.0.1", port := int(process.output))):
        wait_until(lambda: "called" in process.output)
        with pytest.raises(subprocess.TimeoutExpired) as hang:
            process.wait(0)
    (note,) = hang.value.__notes__
    assert "'sleep 600'" in note and f"port {port} is connected to {os.getpid()} " in note
    assert note.endswith(process.output)


def test_a_free_port_is_given_to_nobody_else(monkeypatch):
    port = ports.free_port()
    assert port + 1 < ports.first_ephemeral_port()
    monkeypatch.setattr(ports, "_LOWEST", port)
    monkeypatch.setattr(ports, "first_ephemeral_port", lambda: port + 2)
    with pytest.raises(OSError, match="No port is free"):
        ports.free_port()


def test_a_spawned_helper_does_not_change_how_later_functions_travel(start_run):
    run = start_run(coupled(), up=False)
    assert run.spawn(ports.first_ephemeral_port).result() == ports.first_ephemeral_port()
    assert run.spawn(lambda: sys.modules.get(ports.__name__) is ports).result()
