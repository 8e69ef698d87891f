"""A batch system's limits on a process, and a rank whose threads share one link."""

import errno
import resource
import subprocess
import sys
import time

import psutil
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import GRID, Pending, check, exchange, model, pair, put, read, table

LIMITED = """
import sys
import numpy as np
import gridlink
from tests.harness import Run
from tests.support.stories import exchange, globe, put, read

grid = globe(1000, 1000)
cells = np.asarray(grid.index)
run = Run(sys.argv[1], sys.argv[2]).up()
try:
    with run.join("ocean", grid=grid) as ocean, run.join("air", grid=grid) as air:
        exchange(ocean, air, *range(0, 80, 10), cells=cells)
        put(ocean, 80, 90, cells=cells)
        read(air, 80, 90, cells=cells)
    run.down()
finally:
    run.close()
"""


@pytest.mark.parametrize("limit", ["-v 8000000", "-f 2000000"])
def test_pieces_of_8_mb_pass_within_a_limit_on_address_space_or_file_size(tmp_path, limit):
    text = table("storage", durability="disk") + pair()
    limited = ["bash", "-c", f'ulimit {limit} && exec "$@"', "bash"]
    command = [*limited, sys.executable, "-c", LIMITED, tmp_path, text]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def steps_with_no_file_to_spare():
    link = gridlink.join("ocean", rank=0, grid=GRID)
    put(link, 0), read(link, 0, input="warm")  # All that it imports is loaded now.
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
    read(link, 0, input="air")
    for t in (10, 20, 30):
        put(link, t), read(link, t, input="air")


def test_a_rank_at_its_limit_of_open_files_is_served_by_its_holders(story):
    direct = {"delivery": "direct"}
    reads = {"air": direct, "warm": {"source": "air", "delivery": "bundled"}}
    run = story(
        model("ocean", puts=True, reads=reads) + model("air", puts=True, reads={"ocean": direct})
    )
    air, ocean = run.link("air"), run.spawn(steps_with_no_file_to_spare)
    put(air, 0)
    wait_until(lambda: psutil.Process(ocean.pid).rlimit(resource.RLIMIT_NOFILE) == (0, 0))
    for t in (0, 10, 20, 30):
        check(air.get("ocean", t, timeout=20), t)
        put(air, t + 10)


@pytest.mark.parametrize("fault", ["folder", "memory"])
def test_an_idle_rank_follows_a_failover_after_a_passing_fault(story, monkeypatch, fault):
    run = story(pair(), brokers=4)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b3")
    exchange(ocean, air, 0)
    session, struck = air._session, []

    def fail(*_):
        struck.append(True)
        raise OSError(errno.EIO, "the folder") if fault == "folder" else MemoryError

    with monkeypatch.context() as patch:
        patch.setattr(session.bootstrap, "add", fail)
        run.kill_broker("b3")
        wait_until(lambda: struck)
    wait_until(lambda: session.attached and session.placement.near.name != "b3")


def test_a_rank_that_cannot_dial_for_its_limit_of_open_files_says_so(story):
    run = story(table("timeouts", lost=3) + pair(), brokers=4)
    ocean, air = run.puppet("ocean", broker="b3"), run.link("air")
    exchange(ocean, air, 0)
    process = psutil.Process(ocean.pid)
    limits = process.rlimit(resource.RLIMIT_NOFILE)
    process.rlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    run.kill_broker("b3")
    with pytest.raises(gridlink.NotSaved, match="limit of open files"):
        put(ocean, 10)
    process.rlimit(resource.RLIMIT_NOFILE, limits)
    exchange(ocean, air, 10)


@pytest.fixture
def waiting(story):
    """A link on which another thread waits in a get, its partner, and that get."""
    reads = {"ocean": {}, "other": {"source": "ocean"}}
    run = story(model("ocean", puts=True) + model("air", puts=True, reads=reads))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    read(air, 0, input="other")
    return air, ocean, Pending(air.get, "ocean", 10).still_waits(0.5)


def test_an_error_leaves_the_with_block_while_another_thread_waits_in_get(waiting):
    air, _, get = waiting

    def fail():
        with air:
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        Pending(fail).result(10)
    with pytest.raises(gridlink.GridlinkError):
        get.result(10)


@pytest.mark.parametrize("input", ["ocean", "other"])
def test_a_timeout_holds_while_another_thread_waits_in_get(waiting, input):
    air, ocean, get = waiting
    began = time.monotonic()
    with pytest.raises(gridlink.Timeout):
        Pending(air.get, input, 10, timeout=0.5).result(10)
    assert time.monotonic() - began >= 0.5
    put(ocean, 10)
    assert get.result().window == (10, 10)
    read(air, 10, input="other")
