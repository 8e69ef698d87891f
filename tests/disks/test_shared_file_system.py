"""All brokers' disks stall, or fill up, at once. A run with copies in memory loses only time."""

from concurrent.futures import wait

import pytest

import gridlink
from gridlink.client import admin
from tests.harness import PATIENCE, wait_until
from tests.support.disks.native_writes import NATIVE_WRITES
from tests.support.stories import Pending, exchange, pair, put, read, table

_FAULTS = (
    NATIVE_WRITES
    + """
import errno, os, shutil, time

def has(fault):
    return os.path.exists(os.path.join(os.path.dirname(__file__), fault))

def pwritev(file, *more, real=os.pwritev):
    global has_met_it
    while has("stalled"):
        time.sleep(0.05)
    if has_met_it := has("full"):
        open(f"{os.path.dirname(__file__)}/met.{os.getpid()}", "w").close()
        raise OSError(errno.ENOSPC, "cannot write")
    return real(file, *more)

def disk_usage(path, real=shutil.disk_usage):
    "An idle broker's last heartbeat is from before the disk filled."
    return real(path)._replace(free=0) if has_met_it else real(path)

has_met_it, os.pwritev, shutil.disk_usage = False, pwritev, disk_usage
"""
)


@pytest.fixture
def begin(story, tmp_path, monkeypatch):
    """The ocean has a checkpoint, so its shard cannot move without a write."""

    def start(fault, durability="memory", **timeouts):
        (tmp_path / "sitecustomize.py").write_text(_FAULTS)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        text = table("timeouts", lost=4, **timeouts) + pair({"checkpoint_every": 20}, max_behind=20)
        run = story(table("storage", durability=durability) + text, brokers=5)
        ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
        exchange(ocean, air, 0, 10)
        ocean.checkpoint(20)
        (tmp_path / fault).touch()
        return run, ocean, air

    yield start
    for fault in ("stalled", "full"):
        (tmp_path / fault).unlink(missing_ok=True)


def test_a_stall_of_several_times_lost_is_waited_out_and_named(begin, tmp_path, caplog):
    _, ocean, air = begin("stalled")
    put(ocean, 20, 30)
    held = Pending(ocean.checkpoint, 40)
    with pytest.raises(gridlink.Timeout, match="for the disks of brokers b2 and"):
        air.get("ocean", 20, timeout=16)
    assert all(f"for the disks of brokers {name} and" in caplog.text for name in ("b1", "b2"))
    (tmp_path / "stalled").unlink()
    held.result()
    read(air, 20, 30)


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_a_write_that_must_be_on_disk_waits_out_a_stall_too(begin, tmp_path, durability):
    _, ocean, air = begin("none", durability)
    exchange(ocean, air, 20, 30)
    (tmp_path / "stalled").touch()
    held = Pending(put, ocean, 40) if durability == "disk" else Pending(ocean.checkpoint, 40)
    assert not wait([held], 12).done, held.result()
    (tmp_path / "stalled").unlink()
    held.result()
    put(ocean, *range(ocean.next_time("out"), 60, 10))
    read(air, 40, 50)


def test_a_stall_without_end_gives_errors_that_name_the_disks(begin):
    _, ocean, air = begin("stalled", stalled=8)
    put(ocean, 20, 30)
    reading = Pending(read, air, 20)
    with pytest.raises(gridlink.NotSaved, match=r"the disks of brokers b1 .* timeouts.stalled"):
        ocean.checkpoint(40)
    with pytest.raises(gridlink.PeerStalled, match=r"the disks of brokers b2 .* timeouts.stalled"):
        reading.result()


def test_a_shard_does_not_move_to_a_broker_that_has_yet_to_find_the_disk_full(begin, tmp_path):
    run, ocean, air = begin("full")
    exchange(ocean, air, 20)
    wait_until(lambda: len(list(tmp_path.glob("met.*"))) == 5)
    assert admin.browse(run.folder, PATIENCE).placements["b1"].active
    exchange(ocean, air, 30)
