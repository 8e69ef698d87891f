"""A run whose writes of horizons a test can spoil."""

import shutil

import pytest
from msgspec.structs import replace

import gridlink
from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.horizon_log import HorizonLog
from gridlink.wire import heirs
from tests.harness import PATIENCE
from tests.support.disks.native_writes import NATIVE_WRITES
from tests.support.mishaps import cut_power
from tests.support.stories import exchange, pair

_FAULTS = (
    NATIVE_WRITES
    + """
import errno, os, time

def is_marked(path, fault):
    return str(path).endswith(".horizons") and os.path.exists(f"{os.path.dirname(path)}.{fault}")

def pwritev(file, *more, real=os.pwritev):
    path = os.readlink(f"/proc/self/fd/{file}")
    while is_marked(path, "stuck"):
        time.sleep(0.05)
    if is_marked(path, "slow"):
        time.sleep(0.2)
    if is_marked(path, "full") or is_marked(path, "broken"):
        raise OSError(errno.ENOSPC, "cannot write")
    return real(file, *more)

def unlink(path, real=os.unlink, **more):
    if is_marked(path, "broken"):
        raise OSError(errno.EROFS, "cannot remove")
    real(path, **more)

os.pwritev, os.unlink = pwritev, unlink
"""
)
EVERY_BROKER = ["b0", "b1", "b2", "b3"]


@pytest.fixture
def begin(story, tmp_path, monkeypatch):
    """Gives the run, the ocean and the air, which are one step past a checkpoint."""

    def start(more="", checkpoint=True, air=None, **settings):
        (tmp_path / "sitecustomize.py").write_text(_FAULTS)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        settings["checkpoint_every"] = 20 if checkpoint else 100
        run = story(more + pair(settings, air, max_behind=20), brokers=4)
        ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
        exchange(ocean, air, 0, 10)
        if checkpoint:
            ocean.checkpoint(20)
        exchange(ocean, air, 20)
        return run, ocean, air

    return start


def spoil(run, fault, *brokers):
    for name in brokers:
        (run.dir / "data" / f"{name}.{fault}").touch()


def mend(run):
    for file in run.dir.glob("data/b?.*"):
        file.unlink()


def restart(run, links, lost=()):
    cut_power(run, links)
    mend(run)
    for name in lost:
        shutil.rmtree(run.folder.data_dir(name))
    return run.up().link("ocean", broker="b1")


def on_disk(run, broker, shard="b2"):
    """What a power cut would leave of the shard's horizons."""
    disk = FolderDisk(heirs.newest(run.folder.data_dir(broker)), ".horizons")
    return HorizonLog(None, disk, shard).read(0, 0, 0)


def assert_refused(air, lost_from):
    """Its first get names the first lost put, and both remedies."""
    with pytest.raises(gridlink.DataLost, match=r'gridlink rewind.*lost_reads = "accept"') as error:
        air.get("ocean", air.next_time("ocean"), timeout=PATIENCE)
    assert (error.value.component, error.value.time) == ("ocean", lost_from)


def with_lost_reads(run, choice, component="air"):
    """For the run's next start."""
    reader = replace(run.spec.components[component], lost_reads=choice)
    run.spec = replace(run.spec, components=run.spec.components | {component: reader})
    return run
