"""A disk whose `fsync` never returns."""

from tests.harness import cli, wait_until
from tests.support.disks.native_writes import NATIVE_WRITES
from tests.support.stories import exchange, pair, table

_STUCK_WHILE_MARKED = (
    NATIVE_WRITES
    + """
import os, time

def stuck(call):
    def wrapper(file, *more):
        path = os.readlink(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
        while "/data/" in path and os.path.exists(os.path.dirname(path) + ".stuck"):
            time.sleep(0.05)
        return call(file, *more)
    return wrapper

for name in ("fsync", "fdatasync", "pwritev"):
    setattr(os, name, stuck(getattr(os, name)))
"""
)


def stuck_run(story, tmp_path, monkeypatch, holder):
    (tmp_path / "sitecustomize.py").write_text(_STUCK_WHILE_MARKED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run = story(table("timeouts", lost=12) + pair(ocean={"checkpoint_every": 10}), brokers=4)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b0")
    exchange(ocean, air, 0)
    name = run.holders("ocean")[holder]
    (run.dir / "data" / f"{name}.stuck").touch()
    ocean.checkpoint(10)
    exchange(ocean, air, 10)
    assert name not in run.holders("ocean")
    return run, name


def test_a_checkpoint_goes_on_without_a_far_holder_whose_disk_is_stuck(
    story, tmp_path, monkeypatch
):
    run, name = stuck_run(story, tmp_path, monkeypatch, 1)
    assert f"(broker {name}) has a slow disk" in cli("status", "--dir", run.dir).stdout


def test_a_near_holder_whose_disk_is_stuck_is_left_until_it_works(story, tmp_path, monkeypatch):
    run, name = stuck_run(story, tmp_path, monkeypatch, 0)
    assert f"Broker {name} cannot write to its disk" in cli("status", "--dir", run.dir).stdout
    (run.dir / "data" / f"{name}.stuck").unlink()
    wait_until(lambda: name in run.holders("ocean"))
