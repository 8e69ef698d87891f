"""Each broker's peak memory and CPU time in the large demo, with many brokers on this host.

A machine has the large run's cells, but by default one rank in place of ten. The viewer's broker is
set apart, since its one rank reads both whole grids, and so is the busiest seed.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from gridlink.apps.demo import driver
from gridlink.apps.demo.ledger import UNREAD
from gridlink.apps.demo.scenario import LARGE, MODELS, Scenario
from gridlink.apps.demo.summary import summarize
from gridlink.folder import locks
from gridlink.wire.folder import RunFolder


def scenario(options: argparse.Namespace) -> Scenario:
    fraction = options.machines / LARGE.machines
    large, fewer = LARGE.scaled(fraction), LARGE.scaled(fraction * options.ranks / 10)
    return replace(
        large,
        ranks=large.ranks | {name: fewer.ranks[name] for name in MODELS},
        layout=options.layout,
        steps=options.steps,
        step_seconds=options.step_seconds,
        working=False,
        checkpoint_steps=0,
    )


class Watch:
    def __init__(self) -> None:
        self.planned: dict[str, float] = {}
        """Each broker's CPU seconds until the models and the viewer had their first frames."""
        self.seconds: dict[str, float] = {}
        self.peaks: dict[str, float] = {}
        self.viewed = 0.0
        self.viewer = ""
        self.seeds: list[str] = []

    def __call__(self, job: driver.Job) -> None:
        if not self.viewed and (job.records["viewer"]["values"][0, 0] != UNREAD).all():
            self.viewed = time.time()
        if self.viewed and job.exchanges and not self.planned:
            self.planned = _cpu_seconds(job)
        if not job.programs:
            self.seconds = _cpu_seconds(job)
            self.peaks = {
                n: _peak(p.pid) for n, p in locks.processes(RunFolder(job.handle.path)).items()
            }
            self.viewer = (
                RunFolder(job.handle.path).manifest().local[job.scenario.machine("viewer", 0)]
            )
            cards = map(RunFolder(job.handle.path).card, self.peaks)
            self.seeds = [card.name for card in cards if card and card.seed]
            self.viewed -= max(records["resumed"].max() for records in job.records.values())


def _cpu_seconds(job: driver.Job) -> dict[str, float]:
    return {
        name: sum(p.cpu_times()[:2])
        for name, p in locks.processes(RunFolder(job.handle.path)).items()
    }


def _peak(pid: int) -> float:
    found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) / 1024 if found else 0


def measure(wanted: Scenario, directory: Path) -> dict[str, Any]:
    driver.prepare(wanted, directory)
    driver.run_here(directory, watch := Watch())
    summary = summarize(directory)
    if summary.faults:
        sys.exit("FAILED: " + "; ".join(summary.faults))

    def spread(figures: dict[str, float], digits: int) -> dict[str, float]:
        others = [figures[name] for name in figures.keys() - {watch.viewer, *watch.seeds}]
        found = {
            "viewer": figures[watch.viewer],
            "seed": max(figures[name] for name in watch.seeds),
            "median": np.median(others),
            "most": max(others),
        }
        return {name: round(float(figure), digits) for name, figure in found.items()}

    stepping = {name: total - watch.planned[name] for name, total in watch.seconds.items()}
    return {
        "machines": wanted.machines,
        "layout": wanted.layout,
        "peak_mib": spread(watch.peaks, 0),
        "cpu_s_until_first_frames": spread(watch.planned, 2),
        "cpu_ms_a_step": spread({n: 1e3 * s / wanted.steps for n, s in stepping.items()}, 0),
        "viewer_after_models_s": round(watch.viewed, 1),
        "setup_s": round(summary.setup_seconds, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.broker_memory", description=__doc__)
    parser.add_argument("--machines", type=int, default=60)
    parser.add_argument("--ranks", type=int, default=1, help="on each machine")
    parser.add_argument("--layout", choices=["blocks", "dense"], default="blocks")
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--step-seconds", type=float, default=2.0)
    parser.add_argument("--dir", type=Path, help="keep the run here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure(scenario(options), options.dir or Path(scratch))))


if __name__ == "__main__":
    main()
