"""Gridlink's exchange time: from a common start until the last rank has all its fields.

Filling the fields and checking every cell lie outside the timed span, between two barriers.
"""

import argparse
import os
import resource
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np
import psutil

from benchmarks.layers import Layers
from benchmarks.result import Result
from benchmarks.shared import Barrier, pretend_job, shared_zeros
from benchmarks.workload import SIDES, WARM_UP, Workload
from gridlink import Frame, Link, join
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.scenario import STEP
from gridlink.apps.demo.synthetic import Fields, Flags, Floats, Indices
from gridlink.apps.demo.world import LatticeDomain
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

_INVALID_PATTERNS = 3
_COSTS = ("user_ms", "system_ms", "switches", "faults")


def run_file(workload: Workload) -> str:
    lines = ["[storage]", f'durability = "{workload.durability}"']
    lines += ["[network]", f"tls = {str(workload.tls).lower()}"]
    for side, name in enumerate(SIDES):
        lines += [f"[components.{name}]", f"ranks = {workload.ranks[side]}"]
        if workload.accept:
            lines += ['lost_reads = "accept"']
        if workload.checkpoint_steps:
            lines += [f"checkpoint_every = {STEP * workload.checkpoint_steps}"]
        lines += [f"[components.{name}.outputs.out]", f"every = {STEP}"]
        for field, dtype in workload.dtypes().items():
            lines += [f'fields.{field} = {{ dtype = "{dtype}", levels = {workload.levels} }}']
        lines += [f"[components.{name}.inputs.in]", f'from = "{SIDES[1 - side]}.out"']
        lines += [f'delivery = "{workload.delivery}"']
        if workload.behind:
            lines += [f"max_behind = {workload.behind}"]
    return "\n".join(lines)


class Bench:
    """What the ranks share. A rank's place counts through the ocean and then the atmosphere."""

    def __init__(self, workload: Workload, folder: RunFolder) -> None:
        self.workload = workload
        self.folder = folder
        self.domains = workload.domains()
        if not all(isinstance(domain, LatticeDomain) for domain in self.domains):
            _ = [domain.extremes for domain in self.domains]  # once, before the ranks fork
        self.splits = [workload.split(side, self.domains) for side in (0, 1)]
        self.machines = [-(-ranks // workload.ranks_per_machine) for ranks in workload.ranks]
        places = sum(workload.ranks)
        self.barrier = Barrier(places)
        self.spans = shared_zeros(places, WARM_UP + workload.steps, 2)
        self.wrong = shared_zeros(places)
        self.growth = shared_zeros(places)
        self.costs = shared_zeros(places, len(_COSTS))
        self.broker_costs = shared_zeros(len(_COSTS) - 1)

    def valid(self, pattern: int, cells: Indices) -> Flags:
        return np.asarray((cells * 0.618 + pattern / 3) % 1 >= 0.1 * self.workload.invalid)

    def broker_usage(self) -> Floats:
        total = np.zeros_like(self.broker_costs)
        for card in self.folder.cards():
            broker = psutil.Process(card.pid)
            user, system, *_ = broker.cpu_times()
            total += 1e3 * user, 1e3 * system, sum(broker.num_ctx_switches())
        return total

    def details(self) -> dict[str, float]:
        """What one step costs, summed over all processes of each kind."""
        ocean, air = (part.sum(axis=0) for part in np.split(self.costs, self.workload.ranks[:1]))
        steps = self.workload.steps * max(1, self.workload.behind)
        details = {
            f"{who}_{name}": round(float(cost) / steps, 2)
            for who, costs in zip((*SIDES, "brokers"), (ocean, air, self.broker_costs), strict=True)
            for name, cost in zip(_COSTS, costs, strict=False)
        }
        return details | {"rank_growth_mb": round(float(self.growth.max()) / 1e6, 2)}


class Rank:
    def __init__(self, bench: Bench, place: int) -> None:
        self._bench = bench
        self._place = place
        self._workload = workload = bench.workload
        self._side = side = int(place >= workload.ocean_ranks)
        self._rank = place - side * workload.ocean_ranks
        self._cells = cells = bench.splits[side](self._rank)
        domain, source = bench.domains[side], bench.domains[1 - side]
        self._layers = layers = Layers(workload, cells.shape)
        self._fields = Fields(layers.scales(side), domain.patterns(cells), into=layers.planes)
        self._scales = workload.scales(1 - side)
        patterns = range(_INVALID_PATTERNS if workload.invalid else 1)
        self._invalid = [~bench.valid(n, cells) if workload.invalid else None for n in patterns]
        self._answers = [
            domain.answer(layers.scales(1 - side), cells, source, partial(bench.valid, n))
            for n in patterns
        ]
        self._out: dict[str, Any] | None = None
        if workload.out:
            self._out = {name: np.ones_like(array) for name, array in layers.arrays.items()}

    def run(self) -> None:
        bench, workload = self._bench, self._workload
        machine = self._side * bench.machines[0] + self._rank // workload.ranks_per_machine
        os.environ["GRIDLINK_BROKER"] = bench.folder.manifest().local[machine]
        fields = self._fill(0)
        before = psutil.Process().memory_full_info().uss
        with self._timed(0):
            link = join(
                SIDES[self._side],
                rank=self._rank,
                grid=bench.domains[self._side].grid,
                cells=self._cells,
                run=bench.folder.path,
            )
            link.put("out", 0, fields)
            self._frame = self._get(link, 0)
        self._check(0, self._frame)
        with link:
            for turn in range(1, WARM_UP + workload.steps):
                if turn == WARM_UP and self._place == 0:
                    bench.broker_costs -= bench.broker_usage()
                (self._catch_up if workload.behind else self._exchange)(link, turn)
            if self._place == 0:
                bench.broker_costs += bench.broker_usage()
            bench.growth[self._place] = psutil.Process().memory_full_info().uss - before
            bench.barrier.wait()

    def _exchange(self, link: Link, step: int) -> None:
        if (every := self._workload.checkpoint_steps) and not step % every:
            link.checkpoint(step * STEP)
        fields = self._fill(step)
        with self._timed(step):
            if self._workload.no_wait:
                receipt = link.put("out", step * STEP, fields, wait=False)
                self._frame = self._get(link, step)
                receipt.wait()
            else:
                link.put("out", step * STEP, fields)
                self._frame = self._get(link, step)
        self._check(step, self._frame)

    def _catch_up(self, link: Link, turn: int) -> None:
        behind = self._workload.behind
        steps = range(1 + (turn - 1) * behind, 1 + turn * behind)
        for step in steps:
            link.put("out", step * STEP, self._fill(step))
        with self._timed(turn):
            frames = [self._get(link, step) for step in steps]
        for step, frame in zip(steps, frames, strict=True):
            self._check(step, frame)

    def _fill(self, step: int) -> dict[str, Any]:
        invalid = self._invalid[step % len(self._invalid)]
        self._fields.fill(step, invalid)
        return self._layers.fields(invalid)

    def _get(self, link: Link, step: int) -> Frame:
        frame = link.get("in", step * STEP, out=self._out)
        self._taken = [frame[name] for name in self._scales]
        return frame

    def _check(self, step: int, frame: Frame) -> None:
        answer = self._answers[step % len(self._answers)]
        self._bench.wrong[self._place] += answer.wrong_values(
            self._layers.flat(frame), range(step, step + 1)
        )

    @contextmanager
    def _timed(self, turn: int) -> Iterator[None]:
        bench = self._bench
        before = resource.getrusage(resource.RUSAGE_SELF)
        bench.barrier.wait()
        began = time.monotonic()
        yield
        ended = time.monotonic()
        bench.barrier.wait()
        after = resource.getrusage(resource.RUSAGE_SELF)
        bench.spans[self._place, turn] = began, ended
        if turn >= WARM_UP:
            bench.costs[self._place] += _costs(after) - _costs(before)


def _costs(usage: resource.struct_rusage) -> Floats:
    switches = usage.ru_nvcsw + usage.ru_nivcsw
    return np.array([1e3 * usage.ru_utime, 1e3 * usage.ru_stime, switches, usage.ru_minflt])


def measure(workload: Workload, directory: str) -> Result:
    bench = Bench(workload, RunFolder(directory))
    run = runfile.parse(run_file(workload), "the benchmark's run file")
    if workload.in_job:
        pretend_job()
    try:
        local.up(run, bench.folder, brokers=sum(bench.machines), simulate_machines=True)
        if not fork_ranks(lambda place: Rank(bench, place).run(), range(sum(workload.ranks))):
            sys.exit("FAILED: a rank crashed")
    finally:
        local.down(bench.folder)
    result = Result.of("gridlink", workload, bench.spans, int(bench.wrong.sum()))
    result.details = bench.details()
    return result


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.exchange", description=__doc__)
    Workload.add_options(parser)
    parser.add_argument("--dir", help="a new folder in which to keep the run and its logs")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    workload = Workload.chosen(options)
    if workload.behind and (workload.out or workload.no_wait or workload.checkpoint_steps):
        parser.error("--behind times plain gets: leave out --out, --no-wait and --checkpoint-steps")
    if workload.invalid and ":" in workload.ocean_grid + workload.atmosphere_grid:
        parser.error("--invalid can be checked only between evenly spaced grids")
    with tempfile.TemporaryDirectory(prefix="gridlink-bench-") as directory:
        measure(workload, options.dir or directory).show(options.json)


if __name__ == "__main__":
    main()
