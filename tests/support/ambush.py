"""A run on its quickest paths, for faults that strike between two given calls.

Nothing else happens meanwhile, so no other traffic can make up for a message that was lost. The
ocean is read by three consumers. A step's values tell its time and which attempt put them.
"""

import shutil
from contextlib import suppress

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import Pending, globe, model, table

HOMES = {"ocean": "b1", "direct": "b2", "bundled": "b3", "mean": "b3"}
READERS = "direct", "bundled", "mean"
_WINDOW = 30


class Ambush:
    """With `answers`, the consumers put before each get, so their cursors ride on their puts."""

    def __init__(self, story, answers=False, behind=4, columns=6, lost=60, **storage):
        inputs = {name: {"delivery": name} for name in READERS}
        inputs["mean"] = {"every": _WINDOW, "lag": 10, "reduce": "mean"}
        text = table("timeouts", lost=lost) + table("storage", **storage)
        text += model("ocean", puts=True, checkpoint_every=10)
        for name, use in inputs.items():
            text += model(name, puts=answers, reads={"ocean": {"max_behind": behind, **use}})
        self.run, self._answers = story(text, brokers=4), answers
        self._grid = globe(columns, columns // 2)
        self.links, self.saved = {}, {}
        """`saved` has the attempt that stands, for each time."""
        self.unread = {"direct": 0, "bundled": 0, "mean": _WINDOW}
        self.join(*HOMES)
        self.settle()

    @property
    def now(self):
        """The time of the next put."""
        return 10 * len(self.saved)

    def values(self, t, attempt=0):
        return t + 1e6 * attempt + np.asarray(self._grid.index) / self._grid.size

    def join(self, *names, broker=None):
        for name in names:
            self.links[name] = self.run.link(name, broker=broker or HOMES[name], grid=self._grid)

    def crash(self, *names):
        for name in names:
            self.links[name].abort()

    def holders(self, name="ocean"):
        """The near one and the far one."""
        near = HOMES[name]
        found = wait_until(lambda: near in (both := self.run.holders(name)) and both)
        return near, next(broker for broker in found if broker != near)

    def offer(self, t, attempt=0, wait=True, link=None):
        return (link or self.links["ocean"]).put("out", t, {"x": self.values(t, attempt)}, wait)

    def put(self, count=1, attempt=0):
        for _ in range(count):
            Pending(self.offer, self.now, attempt).result()
            self.saved[self.now] = attempt

    def refuses(self, t, attempt):
        with pytest.raises(gridlink.ReplayMismatch):
            self.offer(t, attempt)

    def read(self, name, t=None, timeout=60):
        link, t = self.links[name], self.unread[name] if t is None else t
        while self._answers and (due := link.next_time("out")) <= t:
            link.put("out", due, {"x": self.values(due)})
        frame = link.get("ocean", t, timeout)
        window = range(t - _WINDOW, t, 10) if name == "mean" else [t]
        assert not np.ma.is_masked(frame["x"])
        expected = np.mean([self.values(put, self.saved[put]) for put in window], axis=0)
        np.testing.assert_allclose(frame["x"].data, expected, rtol=1e-13)
        self.unread[name] = t + (_WINDOW if name == "mean" else 10)
        return frame

    def catch_up(self, *names):
        for name in names or READERS:
            while self.unread[name] < self.now + (10 if name == "mean" else 0):
                self.read(name)

    def exchange(self, count):
        for _ in range(count):
            self.put()
            self.catch_up()

    def settle(self):
        """All brokers run, each shard is back on its own machine, and the paths are warm."""
        self.run.up()
        self.catch_up()
        self.exchange(1)
        for name in ("ocean", "direct", "bundled"):
            self.holders(name)
        self.exchange(4)

    def new_job(self):
        self.crash(*HOMES)
        self.run.up()
        self.join(*HOMES)
        self.repeat_doubtful_reads(*READERS)

    def repeat_doubtful_reads(self, *names):
        """A new life begins at `next_time`, which may be its last life's last read."""
        for name in names:
            unread, first = self.unread[name], self.links[name].next_time("ocean")
            if first < unread:
                assert self.read(name, first).repeated and self.unread[name] == unread

    def wake(self, broker):
        with suppress(KeyError):  # It may have left, on hearing that it was replaced.
            self.run.resume_broker(broker)

    def copy_disk(self, broker):
        shutil.rmtree(copy := self.run.path / f"old-{broker}", ignore_errors=True)
        self.run.pause_broker(broker)
        shutil.copytree(self.run.folder.data_dir(broker), copy)
        self.run.resume_broker(broker)

    def spoil_disk(self, broker, how):
        disk = self.run.folder.data_dir(broker)
        if how in ("old", "empty"):
            shutil.rmtree(disk)
        if how == "old":
            shutil.copytree(self.run.path / f"old-{broker}", disk)
        for file in disk.glob("*.shard") if how in ("short", "hollow", "rotten") else ():
            content = bytearray(file.read_bytes())
            last = max(len(content.rstrip(b"\0")) - 1, 0)
            if how == "short":
                del content[last // 4096 * 4096 :]
            elif how == "hollow":
                at = last // 8192 * 4096
                content[at : at + 4096] = bytes(4096)
            elif content:
                content[last] ^= 1
            file.write_bytes(content)
