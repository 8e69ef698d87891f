"""Nobody sees a step before a power cut would leave its digest, unless the disk is at fault."""

import time

import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.digest_log import DigestLog
from gridlink.wire.segment import RankSegment
from tests.runs.stories import exchange, pair, put

_BEFORE_EACH_WRITE = """
import errno, os, threading, time

def pwritev(file, *more, real=os.pwritev):
    if os.readlink(f"/proc/self/fd/{{file}}").endswith(".digests"):
        {}
    return real(file, *more)

os.pwritev = pwritev
"""


@pytest.fixture
def run_whose_disks(story, tmp_path, monkeypatch):
    def start(statement):
        (tmp_path / "sitecustomize.py").write_text(_BEFORE_EACH_WRITE.format(statement))
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        return story(pair(max_behind=20))

    return start


@pytest.mark.parametrize("by_the_log", [False, True])
def test_a_put_returns_only_once_far_s_disk_has_its_digest(
    run_whose_disks, monkeypatch, by_the_log
):
    monkeypatch.setattr(RankSegment, "throttled", by_the_log)
    run = run_whose_disks("time.sleep(0.1)")
    ocean, generation = run.link("ocean", broker="b1"), run.status().generation
    log = DigestLog(
        None, FolderDisk(run.folder.data_dir(run.holders("ocean")[1]), ".digests"), "b1"
    )
    began, was_slow = time.monotonic(), False
    for t in range(0, 50, 10):
        put(ocean, t)
        was_slow |= time.monotonic() - began >= 1
        assert t in log.read(generation, 0).get("ocean 0 out", ()) or was_slow
        began = time.monotonic()


@pytest.mark.parametrize(
    "fault",
    ["threading.Event().wait()", "raise OSError(errno.ENOSPC, 'full')"],
    ids=["stuck", "full"],
)
def test_puts_go_on_when_no_disk_takes_their_digests(run_whose_disks, fault):
    run = run_whose_disks(fault)
    exchange(run.link("ocean"), run.link("air"), *range(0, 2000, 10))
