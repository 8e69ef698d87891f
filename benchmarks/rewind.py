"""How long it takes to rewind the Halvard run, and whether its exchange is then as fast as before.

The demo runs once. It is rewound while stopped, and then further back through brokers that have
only just started. The same steps are then exchanged again, and every read is checked both times.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec import structs

from gridlink.apps.demo import driver
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.overhead import ProcessorTime
from gridlink.apps.demo.scenario import HALVARD, MODELS, STEP, Scenario
from gridlink.apps.demo.summary import exchange_seconds
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder


def exchanges(scenario: Scenario, directory: Path) -> str:
    """Run a job, and sum up its steps after the second cut. By then both jobs have warmed up."""
    ledger, every = Ledger(directory), scenario.checkpoint_steps
    shutil.rmtree(ledger.path, ignore_errors=True)
    driver.run_here(directory, lambda _: None)
    records = {name: ledger.gather(scenario, name) for name in scenario.components}
    steps = range(2 * every + 1, scenario.steps + 1)
    if any(each["wrong"].any() for each in records.values()):
        sys.exit("FAILED: a wrong value was read")
    if not all(records[name]["ended"][:, steps].all() for name in MODELS):
        sys.exit("FAILED: a step was left out")
    low, median, high = np.percentile(1e3 * exchange_seconds(records)[steps], [25, 50, 75])
    cost = ProcessorTime.of(scenario, records, steps[:-1])
    return (
        f"p50 {median:.1f} ms (quartiles {low:.1f} and {high:.1f}, of {len(steps)} steps); "
        f"processor {cost.ranks:.0f} ms a step in ranks, {cost.brokers:.0f} in brokers"
    )


def rewind(directory: Path, step: int) -> str:
    """As a user does it, with the start of the interpreter."""
    words = ["rewind", "--dir", str(directory), "--to", str(step * STEP)]
    began = time.monotonic()
    subprocess.run([sys.executable, "-m", "gridlink", *words], check=True, stdout=subprocess.PIPE)
    return f"{time.monotonic() - began:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.rewind", description=__doc__)
    parser.add_argument("--fraction", type=float, default=1.0, help="of the Halvard run")
    parser.add_argument("--between", type=int, default=12, help="steps between checkpoints")
    parser.add_argument("--step-seconds", type=float, default=0.5)
    parser.add_argument("--dir", type=Path, help="a new folder in which to keep the run")
    options = parser.parse_args()
    scenario = structs.replace(
        HALVARD.scaled(options.fraction),
        steps=3 * options.between - 1,
        checkpoint_steps=options.between,
        step_seconds=options.step_seconds,
        imbalance=0.0,
        working=False,
    )
    with tempfile.TemporaryDirectory(prefix="gridlink-rewind-") as scratch:
        directory = options.dir or Path(scratch)
        driver.prepare(scenario, directory)
        print("Exchange before       ", exchanges(scenario, directory), flush=True)
        print("Rewind, stopped       ", rewind(directory, 2 * options.between), flush=True)
        try:
            local.up(runfile.load(directory / driver.RUN_FILE), RunFolder(directory))
            print("Rewind, just started  ", rewind(directory, options.between), flush=True)
            print("Exchange after        ", exchanges(scenario, directory), flush=True)
        finally:
            local.down(RunFolder(directory))


if __name__ == "__main__":
    main()
