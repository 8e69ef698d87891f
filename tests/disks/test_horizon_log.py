"""A log of horizons on real files, whose usual appends a native thread makes."""

import os
import threading
from collections import deque
from types import SimpleNamespace

import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.horizon_log import HorizonLog
from gridlink.wire.horizons import Horizons
from gridlink.wire.lines import Lines
from tests.harness import wait_until


class Holder:
    """It is the log's `Env` too, and does the pool's work at once."""

    def __init__(self, folder):
        self.folder, self.lines, self.due = folder, Lines(os.eventfd(0)), deque()
        self.pooled, self.threads = 0, []
        self.log = HorizonLog(self, FolderDisk(folder, ".horizons"), "s")
        self.log.follow(SimpleNamespace(generation=1, rewinds=[], epoch=1, horizons=Horizons()))

    def now(self):
        return 0.0

    def later(self, delay, action):
        if not delay:
            self.due.append(action)

    def work(self, pool, job, done, failed):
        self.pooled += 1
        try:
            result = job()
        except OSError as error:
            return failed(error)
        done(result)

    def writer(self):
        writer = self.lines.writer(self.due.append)
        self.threads.append(threading.Thread(target=writer.serve, daemon=True))
        self.threads[-1].start()
        return writer

    def run_until(self, condition):
        def turn():
            self.lines.take_in()
            while self.due:
                self.due.popleft()()
            return condition()

        wait_until(turn)

    def save(self, time, ranks=1):
        """Returns what the disk had when the log called back."""
        found, reads = [], {f"air {rank} in": (1, time) for rank in range(ranks)}
        self.log.add(Horizons(exact=reads), lambda: found.append(self.log.read(1, 0, 1)))
        self.run_until(lambda: found)
        return found[0]


@pytest.fixture
def holder(tmp_path):
    yield (holder := Holder(tmp_path))
    holder.log.seal()
    holder.run_until(lambda: not any(thread.is_alive() for thread in holder.threads))


@pytest.mark.parametrize("ranks", [1, 500], ids=["one block", "three blocks"])
def test_each_record_is_on_the_disk_when_the_log_calls_back(holder, ranks):
    for time in range(150):
        found = holder.save(time, ranks)
        assert found.whole and [*found.horizons.exact.values()] == [(1, time)] * ranks
    assert holder.pooled < 30 and len(holder.threads) == 1


@pytest.mark.parametrize("fault", ["taken over", "replaced"])
def test_a_native_write_to_a_file_that_has_lost_its_place_does_not_count(holder, fault):
    for time in range(10):
        holder.save(time)
    (file,) = holder.folder.iterdir()
    if fault == "taken over":
        file.chmod(0o400)
    else:
        file.rename(taken := file.with_suffix(".taken"))
        file.write_bytes(taken.read_bytes())
    assert not holder.save(10).whole and not file.exists()
