"""The seed that recovers the store dies while the emptied ones have only a part of its log."""

import contextlib
import os
import time

import psutil
import pytest

from gridlink.cluster.store.embedded_etcd.process import ask_to_found
from gridlink.cluster.store.interface import IN_DOUBT, REPLACING
from tests.support.etcd.members import seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import eventually

WRITES = 30
"""Of 1 MiB, which is what etcd sends in one message."""


def has_a_part(seeds, index):  # noqa: F811
    """Whether it has the second MiB of the log. etcd fills a new file with zeros."""
    for file in seeds.disk(index).glob("etcd/disk/member/wal/*.wal"):
        with contextlib.suppress(OSError), file.open("rb") as log:
            return any(os.pread(log.fileno(), 64, 1 << 20))
    return False


@pytest.mark.parametrize("may_lag", [False, True])
def test_the_emptied_seeds_do_not_go_on_from_a_part_of_the_records(seeds, may_lag):  # noqa: F811
    for value in (*(os.urandom(1 << 20) for _ in range(WRITES)), b"last"):
        seeds.write("key", value)
    assert seeds.read(2) == {"key": b"last"}
    seeds.kill(0, 1, 2)
    for index in (0, 1):
        seeds.empty(index)
    seeds.start(0, 1, 2)
    eventually(lambda: "cannot resume" in seeds.log(2))
    ask_to_found(seeds.disk(2) / "etcd", may_lag=may_lag)
    eventually(lambda: len(seeds.family(2)) == 3)
    founder = seeds.family(2)
    while not (has_a_part(seeds, 0) or has_a_part(seeds, 1)):
        time.sleep(0.001)
    for process in reversed(founder):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    seeds.kill(2)
    time.sleep(4)  # Over two of etcd's longest waits for an election.
    assert not any("serving" in seeds.log(index) for index in (0, 1))
    seeds.start(2)
    seeds.serving(0, 1, 2)
    for index in range(3):
        records = seeds.read(index)
        if may_lag:  # The founder marks them, and deposes the last coordinator.
            assert records.pop(REPLACING) == IN_DOUBT
            del records["leader"], records["pulse"]
        assert records == {"key": b"last"}
