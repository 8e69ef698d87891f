"""A run whose writes of digests a test can spoil."""

import shutil

import pytest
from msgspec.structs import replace

import gridlink
from tests.support.mishaps import cut_power
from tests.support.stories import exchange, pair
from tests.support.visible_writes import VISIBLE_WRITES

_FAULTS = """
import errno, os, time

def is_marked(path, fault):
    return str(path).endswith(".digests") and os.path.exists(f"{os.path.dirname(path)}.{fault}")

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
EVERY_BROKER = ["b0", "b1", "b2", "b3"]


@pytest.fixture
def begin(story, tmp_path, monkeypatch):
    """Gives the run, the ocean and the air, which are one step past a checkpoint."""

    def start(more="", checkpoint=True, **settings):
        (tmp_path / "sitecustomize.py").write_text(VISIBLE_WRITES + _FAULTS)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        settings["checkpoint_every"] = 20 if checkpoint else 100
        run = story(more + pair(settings, max_behind=20), brokers=4)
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


def assert_refused_until_excused(run, *producers):
    """Of a stopped run. After one job under "keep-first", they may be exact again."""
    exact = run.spec
    for name in producers:
        with pytest.raises(gridlink.ReplayMismatch, match="could not be compared"):
            run.up().link(name)
        run.down()
        lenient = {name: replace(exact.components[name], replay="keep-first")}
        run.spec = replace(exact, components=exact.components | lenient)
        run.up().link(name).close()
        run.down()
        run.spec = exact
