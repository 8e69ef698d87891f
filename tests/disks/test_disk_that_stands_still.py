"""A disk is judged by its progress, in reads as in writes. A named pipe is the stuck file."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.health.disk_watch import DiskWatch
from tests.harness import wait_until

CALLS = {
    "read": lambda disk: disk.read("s", 1, 0, 1 << 28),
    "write": lambda disk: disk.write("s", 1, 0, [bytes(1 << 20)] * 1024),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_large_call_that_makes_no_progress_is_a_failing_disk(tmp_path, call):
    os.mkfifo(pipe := tmp_path / "s.000000001.shard")
    disk, context = FolderDisk(tmp_path), Mock()
    context.env.now, context.view.spec.lost = time.monotonic, 1.0
    watch = DiskWatch(context, disk)
    with ThreadPoolExecutor(1) as pool:
        stuck = pool.submit(CALLS[call], disk)
        try:
            wait_until(lambda: watch.look([]) or watch.error)
        finally:
            other_end = os.open(pipe, os.O_RDWR)
        assert isinstance(stuck.exception(), OSError)  # A pipe has no offsets.
        os.close(other_end)
    watch.look([])
    assert not watch.error
