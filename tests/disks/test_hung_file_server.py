"""A file server that hangs answers no call at all, not even one that only looks."""

import pytest

import gridlink
from tests.support.disks.native_writes import NATIVE_WRITES
from tests.support.stories import Pending, exchange, pair, put, read, table

_HANGS = (
    NATIVE_WRITES
    + """
import io, os, time

def hanging(real):
    def call(*arguments, **keywords):
        while os.access(os.path.dirname(__file__) + "/hung", os.F_OK):
            time.sleep(0.05)
        return real(*arguments, **keywords)

    def choose(path, *more, **keywords):
        is_served = real.__name__ == "pwritev" or str(path).startswith(os.path.dirname(__file__))
        return (call if is_served else real)(path, *more, **keywords)

    return choose

os.pwritev, os.stat, os.statvfs, io.open = map(hanging, (os.pwritev, os.stat, os.statvfs, io.open))
"""
)


@pytest.mark.parametrize("brokers", [2, 3])
def test_a_hang_of_several_times_lost_is_waited_out(story, tmp_path, monkeypatch, brokers):
    (tmp_path / "sitecustomize.py").write_text(_HANGS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run = story(table("timeouts", lost=4) + pair(max_behind=20), brokers=brokers)
    assert run.dir.is_relative_to(tmp_path)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    (tmp_path / "hung").touch()
    try:
        held = Pending(put, ocean, 20, 30)
        with pytest.raises(gridlink.Timeout, match="the disks of brokers"):
            air.get("ocean", 20, timeout=16)
    finally:
        (tmp_path / "hung").unlink()
    held.result()
    read(air, 20, 30)
