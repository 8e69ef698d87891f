"""Limits on a process's memory, and on a socket's rate."""

import os
from pathlib import Path

import pytest


@pytest.fixture
def confine():
    """Gives some processes so many more bytes, in a cgroup within the test's own."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {controller: path for _, controller, path in lines}
    controller, limit = ("memory", "limit_in_bytes") if "memory" in paths else ("", "max")
    own = Path(f"/sys/fs/cgroup/{controller}/{paths.get(controller)}")
    try:
        (group := own / f"gridlink-test-{os.getpid()}").mkdir()
    except OSError:
        pytest.skip("needs the right to make a cgroup")

    def confine(processes, size):
        if not (group / f"memory.{limit}").exists():
            pytest.skip("needs the memory controller")
        (group / f"memory.{limit}").write_text(str(size))
        for process in processes:
            (group / "cgroup.procs").write_text(str(process.pid))

    yield confine
    group.rmdir()


SO_MAX_PACING_RATE = 47
