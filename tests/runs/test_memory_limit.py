"""Under a real limit, which the kernel enforces by killing."""

import os
from pathlib import Path

import numpy as np
import pytest

from tests.runs.stories import globe, pair, put, read, table

GRID = globe(1024, 512)
CELLS = np.asarray(GRID.index)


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


def test_a_backlog_that_grows_fast_kills_no_holder(confine, story):
    run = story(table("storage", durability="memory") + pair(max_behind=1000))
    ocean, air = run.link("ocean", broker="b0", grid=GRID), run.link("air", broker="b2", grid=GRID)
    put(ocean, 0, cells=CELLS), read(air, 0, cells=CELLS)
    brokers = run.broker_processes()
    confine([brokers[name] for name in run.holders("ocean")], 100 << 20)
    put(ocean, *range(10, 800, 10), cells=CELLS)
    assert run.broker_processes() == brokers
    read(air, *range(10, 800, 10), cells=CELLS)
    assert run.broker_processes() == brokers
