"""Random faults on three real members, under a counter that must never go back. Prints the stalls.

python -m tests.support.etcd.drill [FAULTS] [SEED]
"""

import contextlib
import random
import shutil
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gridlink.cluster.store.interface import StoreUnavailable
from tests.support.etcd.seeds import Seeds, eventually


class Drill:
    def __init__(self, seeds, chance):
        self.seeds = seeds
        self.chance = chance
        self.count = 0
        self.longest_gap = 0.0
        self.over = False

    def keep_counting(self):
        last = time.monotonic()
        while not self.over:
            with contextlib.suppress(StoreUnavailable):
                held = self.seeds.store.get("count")
                assert int(held or 0) >= self.count, f"{self.count} was saved, but read {held}"
                if self.seeds.store.swap("count", held, {"count": b"%d" % (int(held or 0) + 1)}):
                    self.count = int(held or 0) + 1
                    now = time.monotonic()
                    self.longest_gap, last = max(self.longest_gap, now - last), now
            time.sleep(0.01)

    def await_progress(self):
        goal = self.count + 3
        eventually(lambda: self.counter.result() if self.counter.done() else self.count >= goal)

    def spoil_disk(self, index):
        disk = self.chance.choice(["good", "empty", "old"])
        if disk == "empty":
            self.seeds.empty(index)
        elif disk == "old" and (self.seeds.folder / f"old{index}").exists():
            self.seeds.restore_disk(index, f"old{index}")

    def kill_leader(self):
        leader = self.seeds.leader()
        self.seeds.kill(leader)
        self.await_progress()
        yield "stall, leader killed", self.longest_gap
        if self.chance.random() < 0.5:
            shutil.rmtree(self.seeds.folder / f"old{leader}", ignore_errors=True)
            self.seeds.copy_disk(leader, f"old{leader}")
        else:
            self.spoil_disk(leader)
        member = self.seeds.members()[leader]
        self.longest_gap, began = 0.0, time.monotonic()
        self.seeds.start(leader)
        eventually(lambda: self.seeds.members().get(leader, member) != member)
        yield "return, until it votes", time.monotonic() - began
        self.seeds.serving(leader)
        yield "return, until it serves", time.monotonic() - began
        yield "stall, while one rejoins", self.longest_gap

    def freeze_leader(self):
        family = self.seeds.family(self.seeds.leader())
        for process in family:
            process.suspend()
        self.await_progress()
        stall = self.longest_gap
        for process in family:
            process.resume()
        yield "stall, leader frozen", stall

    def start_next_job(self):
        self.seeds.kill(0, 1, 2)
        self.spoil_disk(self.chance.randrange(3))
        self.seeds.move()
        began = time.monotonic()
        self.seeds.start(0, 1, 2)
        self.seeds.write("job", b"next")
        yield "cold start on new addresses", time.monotonic() - began

    def run(self, faults):
        times = defaultdict(list)
        self.seeds.start(0, 1, 2)
        with ThreadPoolExecutor(1) as pool:
            self.counter = pool.submit(self.keep_counting)
            try:
                for _ in range(faults):
                    self.seeds.serving(0, 1, 2)
                    time.sleep(self.chance.uniform(0.5, 1))
                    self.await_progress()
                    self.longest_gap = 0.0
                    kinds = [self.kill_leader, self.freeze_leader, self.start_next_job]
                    for name, seconds in self.chance.choice(kinds)():
                        times[name].append(seconds)
            finally:
                self.over = True
        self.counter.result()
        return times


def main(faults=60, seed=1):
    with tempfile.TemporaryDirectory() as folder:
        seeds = Seeds(Path(folder))
        drill = Drill(seeds, random.Random(seed))
        try:
            times = drill.run(faults)
        except AssertionError:
            print(*map(seeds.log, range(3)), sep="\n")
            raise
        finally:
            seeds.kill(*seeds.processes)
    for name, seconds in sorted(times.items()):
        median, worst = statistics.median(seconds), max(seconds)
        print(f"{name:30} median {median:5.2f} s  worst {worst:5.2f} s  of {len(seconds)}")
    print(f"{drill.count} swaps, none lost")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
