"""What `patch`, `conserve` and `spread` add to an exchange. One run takes all kinds in turns.

plain: as `benchmarks.exchange`. bilinear, patch: the first --treated fields each way go by that
method. conserve: by bilinear, and scaled. strays: plain, and the rivers of one cell in 30 go to the
ocean. spread: those are spread over 300 km.
"""

import argparse
import os
import sys
import tempfile
import time

import numpy as np
import psutil

from benchmarks.shared import Barrier, shared_zeros
from benchmarks.workload import SIDES, WARM_UP, Workload
from gridlink import Grid, Link, join
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.synthetic import Floats, Indices
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

TREATMENTS = {
    "plain": "",
    "bilinear": 'method = "bilinear"',
    "patch": 'method = "patch"',
    "conserve": 'method = "bilinear", conserve = "scale"',
}
RIVERS = {"strays": 'strays = "nearest"', "spread": 'strays = "nearest", spread = "300km"'}
WITHOUT = {"patch": "plain", "conserve": "bilinear", "spread": "strays"}
"""Each feature, and the kind that it is compared with."""


def run_file(workload: Workload, kinds: list[str], treated: int) -> str:
    lines, names = [], list(workload.scales(0))
    for side, name in enumerate(SIDES):
        lines += [f"[components.{name}]", f"ranks = {workload.ranks[side]}"]
        for kind in kinds:
            lines += [f"outputs.{kind} = {{ every = 1, fields = {names} }}"]
            lines += [f'inputs.by_{kind}.from = "{SIDES[1 - side]}.{kind}"']
            for k, field in enumerate(names):
                settings = TREATMENTS.get(kind, "") if k < treated else ""
                lines += [f"inputs.by_{kind}.fields.{field} = {{ {settings} }}"]
            if kind in RIVERS and side:
                runoff = 'grid = "mouths", fields.runoff.extensive = true'
                lines += [f"outputs.{kind}_rivers = {{ every = 1, {runoff} }}"]
            elif kind in RIVERS:
                source = f'from = "atmosphere.{kind}_rivers"'
                lines += [f"inputs.{kind}_rivers = {{ {source}, {RIVERS[kind]} }}"]
    return "\n".join(lines)


def pattern(grid: Grid) -> Floats:
    x, y, z = grid.cells().points().T
    return np.asarray(3 + x * y + np.cos(2 * z + x))


class Bench:
    """What the ranks share. A rank's place counts through the ocean and then the atmosphere."""

    def __init__(self, workload: Workload, kinds: list[str], folder: RunFolder) -> None:
        self.workload, self.kinds, self.folder = workload, kinds, folder
        domains, places = workload.domains(), sum(workload.ranks)
        self.grids = [domain.grid for domain in domains]
        self.patterns = [*map(pattern, self.grids)]
        self.areas = [grid.area.ravel() for grid in self.grids]
        self.splits = [workload.split(side, domains) for side in (0, 1)]
        self.machines = [-(-ranks // workload.ranks_per_machine) for ranks in workload.ranks]
        air = self.grids[1]
        is_mouth = np.random.default_rng(0).random(air.shape) < 1 / 30
        self.mouths = Grid.rectilinear(air.lon, air.lat, is_mouth & (abs(air.lat[1:, None]) < 75))
        self.barrier = Barrier(places)
        self.spans = shared_zeros(len(kinds), WARM_UP + workload.steps, places, 3)
        self.broker_seconds = shared_zeros(len(kinds), WARM_UP + workload.steps)
        self.integrals = shared_zeros(len(kinds), places, 2)
        """What each rank has sent and got, of the first field or of the rivers."""

    def work(self, place: int) -> None:
        side = int(place >= self.workload.ocean_ranks)
        rank = place - side * self.workload.ocean_ranks
        machine = side * self.machines[0] + rank // self.workload.ranks_per_machine
        os.environ["GRIDLINK_BROKER"] = self.folder.manifest().local[machine]
        cells, grids = self.splits[side](rank), {"": self.grids[side]}
        if side and "spread" in self.kinds:
            grids["mouths"] = self.mouths
        on_each = dict.fromkeys(grids, cells)
        with join(SIDES[side], rank, grids, on_each, run=self.folder.path) as link:
            self._take_turns(link, place, side, cells)

    def _take_turns(self, link: Link, place: int, side: int, cells: Indices) -> None:
        brokers = [] if place else [psutil.Process(card.pid) for card in self.folder.cards()]
        area, coarsest = self.areas[side][cells], np.pi / min(each.shape[0] for each in self.grids)
        for t in range(WARM_UP + self.workload.steps):
            values = self.patterns[side][cells] + t
            fields = {name: values + k for k, name in enumerate(self.workload.scales(side))}
            for k in np.roll(range(len(self.kinds)), t):
                kind, before = self.kinds[k], sum(sum(each.cpu_times()[:2]) for each in brokers)
                self.barrier.wait()
                began, used = time.monotonic(), time.process_time()
                link.put(kind, t, fields)
                if kind in RIVERS and side:
                    link.put(f"{kind}_rivers", t, {"runoff": values})
                got = link.get(f"by_{kind}", t)["f0"]
                if kind in RIVERS and not side:
                    runoff = link.get(f"{kind}_rivers", t)["runoff"]
                self.spans[k, t, place] = began, time.monotonic(), time.process_time() - used
                self.barrier.wait()
                if brokers:
                    after = sum(sum(each.cpu_times()[:2]) for each in brokers)
                    self.broker_seconds[k, t] = after - before
                assert abs(got.filled(0) - values).max() < 2 * coarsest
                if kind not in RIVERS:
                    self.integrals[k, place] += (values * area).sum(), (got.data * area).sum()
                elif side:
                    self.integrals[k, place, 0] += values[self.mouths.mask.ravel()[cells]].sum()
                else:
                    self.integrals[k, place, 1] += runoff.filled(0).sum()

    def report(self) -> None:
        began, ended, used = np.moveaxis(self.spans[:, WARM_UP:], -1, 0)
        exchange = np.median(ended.max(axis=2) - began.min(axis=2), axis=1)
        ranks, brokers = used.sum(axis=2).mean(axis=1), self.broker_seconds[:, WARM_UP:].mean(1)
        ocean, air = (part.sum(1) for part in np.split(self.integrals, self.workload.ranks[:1], 1))
        lost = abs(ocean - air[:, ::-1]).max(axis=1) / air[:, 0]
        for k, kind in enumerate(self.kinds):
            print(
                f"{kind}: p50 {1e3 * exchange[k]:.1f} ms, CPU {1e3 * ranks[k]:.0f} ms in ranks and",
                f"{1e3 * brokers[k]:.0f} ms in brokers, integral off by {lost[k]:.0e}",
            )
            if not (lost[k] < 1e-12 or kind in ("bilinear", "patch")):
                sys.exit(f"FAILED: {kind} did not keep the integral")
        p50 = dict(zip(self.kinds, exchange, strict=True))
        for feature in filter(p50.get, WITHOUT):
            print(f"{feature} / {WITHOUT[feature]} {p50[feature] / p50[WITHOUT[feature]]:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.methods", description=__doc__)
    Workload.add_options(parser)
    parser.add_argument("--features", nargs="+", choices=WITHOUT, default=[*WITHOUT])
    parser.add_argument("--treated", type=int, default=2, help="fields each way; by default 2")
    options = parser.parse_args()
    workload = Workload.chosen(options)
    workload.require_plain(parser)
    kinds = [kind for feature in options.features for kind in (WITHOUT[feature], feature)]
    run = runfile.parse(run_file(workload, kinds, options.treated), "the benchmark's run file")
    with tempfile.TemporaryDirectory(prefix="gridlink-bench-") as directory:
        bench = Bench(workload, kinds, RunFolder(directory))
        try:
            local.up(run, bench.folder, brokers=sum(bench.machines), simulate_machines=True)
            if not fork_ranks(bench.work, range(sum(workload.ranks))):
                sys.exit("FAILED: a rank crashed")
        finally:
            local.down(bench.folder)
    bench.report()


if __name__ == "__main__":
    main()
