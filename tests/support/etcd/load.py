"""The records of a large run that checkpoints without pause, on the seeds' etcd. Prints the costs.

python -m tests.support.etcd.load [RANKS] [WRITES]
"""

import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from gridlink.cluster.rank_registry import Ranks
from tests.support.etcd.seeds import Seeds

BROKERS = 1000
WRITES_A_CHECKPOINT = 10


def registry(count):
    """A component's ranks, on machines with names as long as a cloud's."""
    names = [f"ip-10-0-{n // 250}-{n % 250}.compute.example" for n in range(BROKERS)]
    return Ranks([names[rank * BROKERS // count] for rank in range(count)], [1] * count)


def costs(seeds):
    """The greatest memory and folder of any member, in MB."""
    memory = max(seeds.family(index)[-1].memory_info().rss for index in range(3))
    folders = [sum(f.stat().st_size for f in seeds.disk(i).rglob("*.*")) for i in range(3)]
    database = max(f.stat().st_size for f in seeds.folder.rglob("db"))
    return memory // 10**6, (max(folders) + database) // 10**6, database // 10**6


def main(count=10_000, writes=8000):
    ranks, dice, times, worst = registry(count), random.Random(0), [], (0, 0, 0)
    with tempfile.TemporaryDirectory() as folder:
        seeds = Seeds(Path(folder))
        seeds.start(0, 1, 2)
        try:
            seeds.serving(0, 1, 2)
            for number in range(writes):
                checkpoint, part = divmod(number, WRITES_A_CHECKPOINT)
                marked = dice.sample(range(count), count * part // WRITES_A_CHECKPOINT)
                ranks.taken = {checkpoint: set(marked)}
                record, began = msgspec.msgpack.encode(ranks), time.monotonic()
                seeds.write("ranks/ocean", record)
                times.append(time.monotonic() - began)
                time.sleep(max(0, BROKERS * 5e-5 - times[-1]))  # the coordinator's pace
                if number % 100 == 99:
                    worst = tuple(map(max, worst, costs(seeds)))
        finally:
            seeds.kill(*seeds.processes)
    print(f"{writes} writes of up to {len(record) // 1000} kB")
    print(f"a write: median {statistics.median(times):.3f} s, worst {max(times):.3f} s")
    print("a member at most: memory {} MB, folder {} MB, database {} MB".format(*worst))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
