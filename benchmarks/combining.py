"""What conversions, merges and `between` add to an exchange. One run takes all kinds in turns.

plain: as `benchmarks.exchange`. converted: every field in other units, half of them with an offset.
parts: the same output as three inputs. merged: as the three parts of one.
between: put at every twelfth step, and read with "linear" at each.
With --invalid, the parts' shares of a cell change at every step, as those of ice and water do.
"""

import argparse
import os
import sys
import tempfile
import time

import numpy as np

from benchmarks.shared import Barrier, shared_zeros
from benchmarks.workload import SIDES, WARM_UP, Workload
from gridlink import join
from gridlink.apps.demo.processes import fork_ranks
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

INPUTS = {"plain": ["plain"], "converted": ["converted"], "parts": [*"abc"], "merged": ["merged"]}
INPUTS["between"], SELDOM = ["between"], 12
UNITS = [("K", "degC", 1, -273.15), ("Pa", "hPa", 0.01, 0)]


def run_file(workload: Workload) -> str:
    lines = []
    units = {name: UNITS[k % 2] for k, name in enumerate(workload.scales(0))}
    for side, name in enumerate(SIDES):
        other = SIDES[1 - side]
        lines += [f"[components.{name}]", f"ranks = {workload.ranks[side]}"]
        for kind, inputs in INPUTS.items():
            lines += [f"outputs.for_{kind}.every = {SELDOM if kind == 'between' else 1}"]
            lines += [f'outputs.for_{kind}.fields.{f} = "{each[0]}"' for f, each in units.items()]
            keys = [f"merged.merge.{part}" for part in "abc"] if kind == "merged" else inputs
            lines += [f'inputs.{key}.from = "{other}.for_{kind}"' for key in keys]
        lines += [f'inputs.converted.fields.{f}.units = "{each[1]}"' for f, each in units.items()]
        lines += [f"inputs.between.{k}" for k in ('between="linear"', "every=1", f"lag={SELDOM}")]
    return "\n".join(lines)


def measure(workload: Workload, folder: RunFolder) -> None:
    domains, places = workload.domains(), sum(workload.ranks)
    splits = [workload.split(side, domains) for side in (0, 1)]
    machines = [-(-ranks // workload.ranks_per_machine) for ranks in workload.ranks]
    barrier, steps = Barrier(places), WARM_UP + workload.steps
    spans = shared_zeros(len(INPUTS), steps, places, 3)

    def work(place: int) -> None:
        side = int(place >= workload.ocean_ranks)
        rank = place - side * workload.ocean_ranks
        machine = side * machines[0] + rank // workload.ranks_per_machine
        os.environ["GRIDLINK_BROKER"] = folder.manifest().local[machine]
        cells = splits[side](rank)
        fields = {name: np.zeros(cells.shape) for name in workload.scales(side)}
        with join(SIDES[side], rank, domains[side].grid, cells, run=folder.path) as link:
            link.put("for_between", 0, {name: each - SELDOM for name, each in fields.items()})
            for t in range(steps):
                for values in fields.values():
                    values.fill(t)
                put = fields
                if workload.invalid:
                    invalid = np.random.default_rng([t, place]).random(cells.shape) < 0.1
                    put = {name: np.ma.MaskedArray(each, invalid) for name, each in fields.items()}
                for k in np.roll(range(len(INPUTS)), t):
                    kind = [*INPUTS][k]
                    barrier.wait()
                    began, used = time.monotonic(), time.process_time()
                    at = t + SELDOM * (kind == "between")
                    if kind != "between" or not t % SELDOM:
                        link.put(f"for_{kind}", at, put)
                    frames = [link.get(name, at) for name in INPUTS[kind]]
                    spans[k, t, place] = began, time.monotonic(), time.process_time() - used
                    barrier.wait()
                    *_, factor, offset = UNITS[t % 2] if kind == "converted" else (1, 0)
                    assert np.ma.allclose(frames[0][f"f{t % 2}"], (2 * t - at) * factor + offset)
                    del frames

    run = runfile.parse(run_file(workload), "the benchmark's run file")
    try:
        local.up(run, folder, brokers=sum(machines), simulate_machines=True)
        if not fork_ranks(work, range(places)):
            sys.exit("FAILED: a rank crashed")
    finally:
        local.down(folder)
    began, ended, used = np.moveaxis(spans[:, WARM_UP:], -1, 0)
    figures = {"exchange": ended.max(axis=2) - began.min(axis=2), "ranks' CPU": used.sum(axis=2)}
    for label, seconds in figures.items():
        ms = dict(zip(INPUTS, 1e3 * np.median(seconds, axis=1), strict=True))
        print(
            f"{label}, p50:",
            *(f"{kind} {each:.1f} ms," for kind, each in ms.items()),
            f"converted / plain {ms['converted'] / ms['plain']:.3f},",
            f"merged / parts {ms['merged'] / ms['parts']:.3f},",
            f"between / plain {seconds[-1].mean() / seconds[0].mean():.3f} in the mean, and",
            f"{1e3 * seconds[-1].max() / ms['plain']:.3f} at worst",
        )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.combining", description=__doc__)
    Workload.add_options(parser)
    workload = Workload.chosen(parser.parse_args())
    workload.require_plain(parser, "invalid")
    with tempfile.TemporaryDirectory(prefix="gridlink-bench-") as directory:
        measure(workload, RunFolder(directory))


if __name__ == "__main__":
    main()
