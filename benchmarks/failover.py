"""How long the Halvard run stalls when it loses a broker, and how soon it has two copies again.

The demo runs with all ranks equally slow, so that no slack hides a delay, and each broker is hit
just as an exchange begins. The second loss takes the broker that held the only copy of the first
one's data. Every read is checked, as always in the demo.

The run's last steps are timed apart. Some ranks are then closing, which syncs their puts to the one
disk for which the others' gets wait.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
from msgspec import structs

from gridlink import Timeout
from gridlink.apps.demo import driver
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.scenario import HALVARD, MODELS
from gridlink.apps.demo.summary import summarize
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import BrokerStatus, Status

FAULTS = {
    "killed": (signal.SIGKILL, False),
    "frozen": (signal.SIGSTOP, False),
    "coordinator-killed": (signal.SIGKILL, True),
    "coordinator-frozen": (signal.SIGSTOP, True),
}
_FIRST_STEP = 5
_LAST_STEPS = 6
"""No rank is so far ahead of another."""
_STATUS_SECONDS = 0.25


@dataclass
class Loss:
    broker: str
    step: int
    stall_s: float = 0.0
    """The longest exchange from this loss until the next."""
    longest_put_s: float = 0.0
    overhead_s: float = 0.0
    """All that those steps took beyond their compute time."""
    two_copies_s: float | None = None


class Saboteur:
    """Watches a job, and takes two brokers from it."""

    def __init__(self, fault: str, gap: int) -> None:
        self.losses: list[Loss] = []
        self._signal, self._coordinator = FAULTS[fault]
        self._steps = [_FIRST_STEP, _FIRST_STEP + gap]
        self._partner = ""
        self._hit_at = self._asked_at = 0.0

    def __call__(self, job: driver.Job) -> None:
        if self.losses and self.losses[-1].two_copies_s is None:
            self._watch_repair(job)
        elif self._steps and self._steps[0] <= (step := job.exchanges) <= job.scenario.steps:
            self._steps.pop(0)
            self._hit(job, step)

    def _hit(self, job: driver.Job, step: int) -> None:
        status = admin.status(RunFolder(job.handle.path))
        victim = self._choose(status)
        chains = (rank.holders for rank in status.ranks if rank.holders[:1] == [victim.name])
        self._partner = next(chains, [""])[-1]
        begins = np.median(job.records["ocean"]["ended"][:, step - 1]) + job.scenario.step_seconds
        time.sleep(max(0, begins - time.time()))
        os.kill(victim.pid, self._signal)
        self._hit_at = time.monotonic()
        self.losses.append(Loss(victim.name, step))

    def _choose(self, status: Status) -> BrokerStatus:
        brokers = {broker.name: broker for broker in status.brokers}
        if self._partner:
            return brokers[self._partner]
        if self._coordinator:
            return next(broker for broker in status.brokers if broker.coordinator)
        ocean = [brokers[rank.holders[0]] for rank in status.ranks if rank.component == "ocean"]
        plain = [broker for broker in ocean if not broker.coordinator]
        return plain[len(plain) // 2]

    def _watch_repair(self, job: driver.Job) -> None:
        if time.monotonic() < self._asked_at + _STATUS_SECONDS:
            return
        self._asked_at = time.monotonic()
        lost = {loss.broker for loss in self.losses}
        with suppress(Timeout):
            ranks = admin.status(RunFolder(job.handle.path), timeout=1).ranks
            if ranks and all(len(set(rank.holders) - lost) >= 2 for rank in ranks):
                self.losses[-1].two_copies_s = round(time.monotonic() - self._hit_at, 2)


def measure(
    fault: str, options: argparse.Namespace, directory: Path
) -> tuple[float, list[Loss], float]:
    """The usual exchange time in seconds, what each loss cost, and the stall at the run's end."""
    scenario = structs.replace(
        HALVARD.scaled(options.fraction),
        layout=options.layout,
        steps=_FIRST_STEP + 2 * options.gap + _LAST_STEPS,
        step_seconds=options.step_seconds,
        imbalance=0.0,
        working=False,
        checkpoint_steps=0,
    )
    if scenario.machines < 6:
        sys.exit("Two losses need more machines than that: give a --fraction of 0.1 or more.")
    driver.prepare(scenario, directory)
    saboteur = Saboteur(fault, options.gap)
    driver.run_here(directory, saboteur)
    summary = summarize(directory)
    if summary.faults:
        sys.exit("FAILED: " + "; ".join(summary.faults))
    if len(saboteur.losses) < 2 or saboteur.losses[1].two_copies_s is None:
        sys.exit(f"FAILED: two copies were not back when the run ended: {saboteur.losses}")

    records = np.concatenate([Ledger(directory).gather(scenario, name) for name in MODELS])
    seconds = records["exchange"].max(axis=0)
    usual = float(np.median(seconds[1:_FIRST_STEP]))
    finished = records["ended"].max(axis=0)
    ends = saboteur.losses[1].step, min(saboteur.losses[1].step + options.gap, scenario.steps)
    for loss, end in zip(saboteur.losses, ends, strict=True):
        took = float(finished[end - 1] - finished[loss.step - 1])
        loss.overhead_s = round(took - (end - loss.step) * scenario.step_seconds, 3)
        loss.stall_s = round(float(seconds[loss.step : end].max()), 3)
        loss.longest_put_s = round(float(records["put"][:, loss.step : end].max()), 3)
    return usual, saboteur.losses, round(float(seconds[ends[1] :].max()), 3)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.failover", description=__doc__)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: each in turn")
    parser.add_argument("--fraction", type=float, default=1.0, help="of the Halvard run")
    parser.add_argument("--layout", default="blocks", choices=["blocks", "dense"])
    parser.add_argument("--step-seconds", type=float, default=2.0)
    parser.add_argument("--gap", type=int, default=6, help="steps after each loss")
    parser.add_argument("--dir", type=Path, help="a new folder in which to keep the runs")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    for fault in options.fault or FAULTS:
        with tempfile.TemporaryDirectory(prefix="gridlink-failover-") as scratch:
            usual, losses, last = measure(fault, options, (options.dir or Path(scratch)) / fault)
        if options.json:
            figures = {"usual_s": usual, "losses": [*map(asdict, losses)], "last_steps_s": last}
            print(json.dumps({"fault": fault, **figures}))
            continue
        for which, loss in zip((fault, "then its partner"), losses, strict=True):
            print(
                f"{which:<19} stall {loss.stall_s:.2f} s (a usual exchange: {usual:.3f} s), "
                f"longest put {loss.longest_put_s:.2f} s, two copies after {loss.two_copies_s} s, "
                f"overhead {loss.overhead_s:.2f} s over the next steps",
                flush=True,
            )
        print(f"{'the last steps':<19} stall {last:.2f} s", flush=True)


if __name__ == "__main__":
    main()
