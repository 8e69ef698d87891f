"""What a synced put and a checkpoint cost, beside the disk's own time for the same bytes.

One shard's ranks put together, and a consumer reads one cell of each. The roofline is two
processes that each write the step's bytes over blocks that exist, past the cache, and sync once.
"""

import argparse
import mmap
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import gridlink
from benchmarks.shared import Barrier, shared_zeros
from gridlink.apps.demo.processes import fork_ranks
from gridlink.broker.disk import aligned_memory
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

_RUN = """
storage.durability = "{durability}"
[components.ocean]
ranks = {ranks}
checkpoint_every = {checkpoint}
outputs.out = {{ every = 1, fields.x.units = "1" }}
[components.air]
ranks = 1
checkpoint_every = {checkpoint}
inputs.in = {{ from = "ocean.out" }}
"""
_WARM_UP = 5


def roofline(size: int, folder: Path, turns: int) -> float:
    size += -size % mmap.PAGESIZE
    barrier, spans = Barrier(2), shared_zeros(2, turns)

    def holder(place: int) -> None:
        file = os.open(folder / f"roofline{place}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        content = aligned_memory(size)
        content.write(os.urandom(size))
        for turn in range(-4, turns):
            barrier.wait()
            began = time.monotonic()
            os.pwrite(file, content, turn % 4 * size)
            os.fdatasync(file)
            spans[place, turn] = time.monotonic() - began

    fork_ranks(holder, range(2))
    return float(np.median(spans.max(axis=0)))


def measure(options: argparse.Namespace, folder: RunFolder) -> dict[str, float]:
    ranks, steps, interval = options.ranks, _WARM_UP + options.steps, options.checkpoint
    columns = max(2, options.piece // 16)
    grid = gridlink.Grid.rectilinear(
        np.linspace(0, 360, columns + 1), np.linspace(-90, 90, 2 * ranks + 1)
    )
    index, barrier = np.asarray(grid.index).reshape(ranks, -1), Barrier(ranks + 1)
    puts, checkpoints = shared_zeros(ranks, steps, 2), shared_zeros(ranks, steps, 2)
    gets = shared_zeros(steps)

    def rank(place: int) -> None:
        os.environ["GRIDLINK_BROKER"] = "b0" if place < ranks else "b2"
        name, cells = ("ocean", index[place]) if place < ranks else ("air", index[:, 0])
        field = np.random.default_rng(place).random(cells.shape)
        with gridlink.join(
            name, rank=place % ranks, grid=grid, cells=cells, run=folder.path
        ) as link:
            for t in range(steps):
                field[0] = t
                barrier.wait()
                began = time.monotonic()
                if place < ranks:
                    link.put("out", t, {"x": field})
                    puts[place, t] = began, time.monotonic()
                barrier.wait()
                began = time.monotonic()
                if place == ranks:
                    assert (link.get("in", t)["x"] == t).all()
                    gets[t] = time.monotonic() - began
                if interval and (t + 1) % interval == 0:
                    barrier.wait()
                    began = time.monotonic()
                    link.checkpoint(t + 1)
                    if place < ranks:
                        checkpoints[place, t] = began, time.monotonic()

    text = _RUN.format(**vars(options)).replace("checkpoint_every = 0\n", "")
    local.up(runfile.parse(text, "the run file"), folder, brokers=3, simulate_machines=True)
    try:
        if not fork_ranks(rank, range(ranks + 1)):
            sys.exit("FAILED: a rank crashed")
        stored = sum(file.stat().st_size for file in folder.data_dir("").glob("*/*.shard"))
    finally:
        local.down(folder)
    put, checkpoint = (s[..., 1].max(axis=0) - s[..., 0].min(axis=0) for s in (puts, checkpoints))
    figures = {
        "put": np.median(put[_WARM_UP:]),
        "put, mean": put[_WARM_UP:].mean(),
        "get": np.median(gets[_WARM_UP:]),
        "roofline": roofline(ranks * options.piece, folder.path, min(options.steps, 50)),
    }
    if interval:
        figures["checkpoint"] = np.median(checkpoint[checkpoint > 0])
        figures["its roofline"] = roofline(interval * ranks * options.piece, folder.path, 5)
    return {f"{name} ms": 1e3 * float(s) for name, s in figures.items()} | {"MB": stored / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.disk", description=__doc__)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--piece", type=int, default=16384, help="bytes")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--durability", choices=["disk", "memory"], default="disk")
    parser.add_argument("--checkpoint", type=int, default=0, help="steps between checkpoints")
    parser.add_argument("--dir", help="a folder on the disk to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="gridlink-bench-", dir=options.dir) as directory:
        figures = measure(options, RunFolder(directory))
    print("; ".join(f"{name} {figure:.2f}" for name, figure in figures.items()))


if __name__ == "__main__":
    main()
