"""A broker's disk, the metadata store and the run folder, in memory."""

import errno
from functools import cached_property
from math import inf
from random import Random
from types import SimpleNamespace

import numpy as np

from gridlink.cluster.store.interface import MAX_WRITES, StoreUnavailable
from gridlink.wire.folder import RunFolder


class Marks:
    """They outlive all damage to the disk, which is when a wrong one would do most harm."""

    def __init__(self):
        self._marks = {}
        self._since_sync = {}
        """By shard, each mark that a power cut could leave. None stands for no file."""

    def read(self):
        return dict(self._marks)

    def write(self, shard, mark, sync):
        self._marks[shard] = mark
        self._since_sync[shard] = [*(() if sync else self._since_sync.get(shard, [None])), mark]

    def lose_power(self, random):
        left = {shard: random.choice(marks) for shard, marks in self._since_sync.items()}
        self._marks = {shard: mark for shard, mark in left.items() if mark}
        self._since_sync = {shard: [mark] for shard, mark in left.items()}


class Disk:
    block = 16

    def __init__(self, random):
        self._random = random
        self._chance = Random(repr(random.getstate()))
        """Decides what a power cut leaves, and takes no draw from the world's faults."""
        self.content, self.marks = {}, Marks()
        """As the machine's kernel shows them."""
        self._synced = {}
        """For each file with bytes that are not synced, what it had before. None if it is new."""
        self.earlier = {}
        """The content at some time in the past."""
        self.full = self.tearing = False
        self.slowness = 1
        self.stuck = self.unreadable = False
        self.flaky = False
        """Whether half of its calls fail, as while a file server restarts."""
        self.room, self.boot = 1 << 40, 1
        self.clock = SimpleNamespace(now=0.0)
        self.seconds_a_call = 0
        """Reads and writes take so long, one after another, and advance all the while."""
        self.calls, self._busy_until = 0, -inf
        self._removed, self._last_made = {}, {}

    @cached_property
    def horizons(self):
        return _Beside(self)

    @cached_property
    def puts(self):
        return _PutFiles(self)

    def files(self):
        found = {}
        for (shard, number), content in self.content.items():
            found.setdefault(shard, {})[number] = len(content)
        return found

    def write(self, shard, number, offset, chunks):
        """A torn write leaves any of its blocks, in a file of any length, and syncs none."""
        content = b"".join(map(bytes, chunks))
        self._occupy()
        assert offset % self.block == len(content) % self.block == 0
        if not offset:
            self._last_made[shard] = number
        assert self._last_made.get(shard, number) == number, "only a shard's newest file is open"
        self._may_fail()
        if len(content) > self.free():
            raise OSError(errno.ENOSPC, "No space left on device")
        before = self.content.get((shard, number), b"")[:offset] if offset else b""
        if offset and (shard, number) not in self.content:
            raise FileNotFoundError(errno.ENOENT, "No such file")
        torn = self.tearing and self._random.random() < 0.7
        if torn:
            self._synced.setdefault((shard, number), self.content.get((shard, number)))
            start, end = sorted(self._random.randint(0, len(content)) for _ in "ab")
            rest = bytes(end - start) + content[end:] if self._random.random() < 0.5 else b""
            content = content[:start] + rest if self._chance.random() < 0.7 else content
        else:
            self._synced.pop((shard, number), None)
            self._removed = self._removed if offset else {}
        if self._random.random() < 0.1:
            self.earlier = dict(self.content)
        self.content[shard, number] = before.ljust(offset, b"\0") + content
        if torn:
            raise OSError(errno.EIO, "The power is off")
        self._may_fail()

    def read(self, shard, number, offset, size):
        self._occupy()
        self._may_fail()
        if self.unreadable:
            raise OSError(errno.EIO, "I/O error")
        if (shard, number) not in self.content:
            raise FileNotFoundError(errno.ENOENT, "No such file")
        return np.frombuffer(self.content[shard, number][offset : offset + size], np.uint8)

    def lend(self, shard, number, end):
        """Its files always have to grow."""

    def uncache(self, shard, number):
        pass

    def steps(self):
        """Its calls take no time: a stuck disk's jobs are not begun."""
        return []

    def quiet(self):
        return max(0.0, self.clock.now - self._busy_until)

    def backlog(self):
        return max(0.0, self._busy_until - self.clock.now)

    def _occupy(self):
        self.calls += 1
        self._busy_until = max(self._busy_until, self.clock.now) + self.seconds_a_call

    def remove(self, shard, numbers):
        for name in ((shard, number) for number in numbers):
            self._may_fail()
            if name in self.content:
                self._removed[name] = self.content.pop(name)

    def _may_fail(self):
        if self.flaky and self._random.random() < 0.5:
            raise OSError(errno.ESTALE, "Stale file handle")

    def free(self):
        return 0 if self.full else self.room - sum(map(len, self.content.values()))

    def lose_power(self):
        """A removal is durable only once a later file has synced the folder."""
        chance, share = self._chance, self._chance.choice([1, 1, 0.5])
        back = {name: old for name, old in self._removed.items() if chance.random() < share}
        self.content, self._removed = back | self.content, {}
        for name in sorted(self._synced.keys() & self.content.keys()):
            if self._synced[name] is None and chance.random() < 0.3:
                del self.content[name]
            else:
                self.content[name] = self._mixed(self._synced[name] or b"", self.content[name])
        self._synced, self.boot = {}, self.boot + 1
        self.marks.lose_power(chance)
        for beside in (each for each in vars(self).values() if isinstance(each, _Beside)):
            beside.lose_power()

    def _mixed(self, synced, cached):
        """Any of the newer blocks, and a length from the old one to the new."""
        chance, size = self._chance, self.block
        length = chance.choice([len(cached), chance.randint(*sorted([len(synced), len(cached)]))])
        share, synced = chance.choice([0, 0.5, 0.9, 1]), synced.ljust(length, b"\0")
        sources = (cached if chance.random() < share else synced for _ in range(0, length, size))
        return b"".join(each[n * size : (n + 1) * size] for n, each in enumerate(sources))[:length]

    def become(self, state):
        for name in sorted({"horizons", "puts"} & vars(self).keys()):
            getattr(self, name).become(state)
        if state == "corrupt":
            for name, content in self.content.items():
                if content and self._random.random() < 0.6:
                    damaged = bytearray(content)
                    for _ in range(self._random.choice([1, 20])):
                        damaged[int(len(content) * self._random.random() ** 3)] ^= 0x10
                    self.content[name] = bytes(damaged)
        elif state != "good":
            self.content, self._removed = dict(self.earlier) if state == "old" else {}, {}
            self._synced = {}


class _Beside(Disk):
    """Files of another kind, on the same disk."""

    block = 64
    full = property(lambda self: self._disk.full, lambda *_: None)
    flaky = property(lambda self: self._disk.flaky, lambda *_: None)
    tearing = property(lambda self: self._disk.tearing, lambda *_: None)

    def __init__(self, disk):
        super().__init__(disk._random)
        self._disk = disk


class _PutFiles(_Beside):
    """Nothing in them is ever synced, and neither are their names."""

    block = 512

    def __init__(self, disk):
        super().__init__(disk)
        self._names = []
        """By descriptor."""
        self.reused, self.linked = 0, {}

    def create(self, shard, number):
        self._may_fail()
        self.content[shard, number], self._synced[shard, number] = b"", None
        self._names.append((shard, number))
        return SimpleNamespace(descriptor=len(self._names) - 1, path=b"")

    def link(self, shard, number, as_number):
        self._may_fail()
        if (shard, number) not in self.content:
            raise FileNotFoundError(errno.ENOENT, "No such file")
        self.linked[shard, number] = as_number
        self._disk.content[shard, as_number] = self.content[shard, number]
        self._synced.pop((shard, number), None)
        self._may_fail()

    def write_at(self, descriptor, at, record):
        self._may_fail()
        if len(record) > self.free():
            raise OSError(errno.ENOSPC, "No space left on device")
        assert self._names[descriptor] not in self.linked, "one of the shard's own files is written"
        if self.tearing:
            record = record[: self._random.randint(0, len(record))]
        if (old := self.content.get(name := self._names[descriptor])) is not None:
            if old and not at:  # The kernel has written its last use back.
                self._synced[name], self.reused = old, self.reused + 1
            self.content[name] = old[:at].ljust(at, b"\0") + record + old[at + len(record) :]


class Store:
    """One seed's way to the keys that all seeds share."""

    votes = None

    def __init__(self, keys, random, reachable):
        self._keys, self._random, self.reachable = keys, random, reachable

    def get(self, key):
        return self.read_all().get(key)

    def read_all(self):
        if not self.reachable():
            raise StoreUnavailable("no answer")
        return dict(self._keys)

    def swap(self, guard, expected, writes):
        assert len(writes) <= MAX_WRITES
        reachable, holds = self.reachable(), self._keys.get(guard) == expected
        if holds and (reachable or self._random.random() < 0.1):
            self._keys.update(writes)
        if not reachable:
            raise StoreUnavailable("no answer")
        return holds


class Folder(RunFolder):
    def __init__(self, manifest):
        super().__init__("/simulated")
        self.stopped = False
        self.stopped_file = SimpleNamespace(exists=lambda: self.stopped)
        self._manifest, self._cards = manifest, {}

    def manifest(self):
        return self._manifest

    def token(self):
        return ""

    def post(self, card):
        self._cards[card.name] = card

    def card(self, broker):
        return self._cards.get(broker)

    def cards(self):
        return list(self._cards.values())
