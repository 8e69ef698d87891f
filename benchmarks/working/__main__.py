"""The coupler's processor time and overhead while the demo's models work. Every value is checked.

Any release's Python can run it from this checkout. Two stand-ins for the coupler test the method:
`barrier` costs next to nothing, and `deferred` also has each rank burn 2% of a step in another
thread, one step later. They take the place of every exchange but the first.
"""

import argparse
import hashlib
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from msgspec import json, structs

from benchmarks.shared import pretend_job
from gridlink import Link, RunHandle
from gridlink.apps.demo import __main__ as programs
from gridlink.apps.demo import driver, wiring
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.overhead import Overhead, ProcessorTime
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.rounds import KNOWN_SHARE
from gridlink.apps.demo.scenario import MODELS, Scenario, named
from gridlink.apps.demo.summary import summarize


class Barrier(Model):
    def _exchange(self, link: Link, step: int) -> None:
        if step:
            self._sum.sum()
        else:
            super()._exchange(link, step)

    def _use_frames(self, step: int, again: bool = False) -> None:
        super()._use_frames(0, again=True)


class Deferred(Barrier):
    def run(self, directory: Path) -> None:
        """A rank that has a core is bound to it, so that its thread delays it and no other."""
        if self._share == 1:
            place = self._scenario.places(self._name)[self._rank]
            os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[place]])
        super().run(directory)

    def _exchange(self, link: Link, step: int) -> None:
        super()._exchange(link, step)
        if step:
            threading.Timer(self._scenario.step_seconds, self._burn).start()

    def _burn(self) -> None:
        block = bytes(1 << 18)
        while time.thread_time() < KNOWN_SHARE * self._scenario.step_seconds * self._share:
            hashlib.sha256(block)


COUPLERS = {"gridlink": Model, "barrier": Barrier, "deferred": Deferred}


def run(scenario: Scenario, model: type[Model], directory: Path) -> None:
    def program(number: int) -> None:
        if not programs.main(directory, scenario.components[number], False, model):
            raise RuntimeError(f"The {scenario.components[number]} failed.")

    driver.prepare(scenario, directory)
    (file := directory / driver.RUN_FILE).write_text(wiring.run_file(scenario, disposable=False))
    Ledger(directory).set_start(0)
    handle = RunHandle(directory)
    try:
        handle.up(file, brokers=scenario.machines, simulate_machines=True)
        if not fork_ranks(program, range(len(scenario.components))):
            sys.exit("FAILED: a rank crashed")
    finally:
        handle.down()


def measure(scenario: Scenario, model: type[Model], directory: Path) -> dict[str, object]:
    run(scenario, model, directory)
    records = {name: Ledger(directory).gather(scenario, name) for name in MODELS}
    steps = range(1, scenario.steps + 1)
    cpu = ProcessorTime.of(scenario, records, steps)
    figures = structs.asdict(Overhead.of(scenario, records, steps))
    figures |= {f"{who}_cpu_ms": ms for who, ms in cpu._asdict().items()}
    figures["processor_ms"] = cpu.ranks + cpu.brokers
    if model is Model:
        if (summary := summarize(directory)).faults:
            sys.exit("FAILED: " + "; ".join(summary.faults))
        figures |= {"checked_values": summary.checked_values, "wrong_values": summary.wrong_values}
    return {name: np.round(figure, 3).tolist() for name, figure in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.working", description=__doc__)
    add = parser.add_argument
    add("coupler", nargs="?", default="gridlink", choices=COUPLERS)
    add("--size", default="halvard", choices=["local", "halvard"], help="as for `gridlink demo`")
    add("--fraction", type=float, default=1.0, help="of that size")
    add("--steps", type=int, default=96)
    add("--step-seconds", type=float, default=1.0)
    add("--checkpoint-steps", type=int, default=48, help="0 is never")
    add("--in-job", action="store_true", help="as in a scheduler's job")
    add("--dir", type=Path, help="a new folder in which to keep the run and its logs")
    options = parser.parse_args()
    if options.in_job:
        pretend_job()
    model = COUPLERS[options.coupler]
    scenario = structs.replace(
        named(options.size).scaled(options.fraction),
        steps=options.steps,
        step_seconds=options.step_seconds,
        checkpoint_steps=options.checkpoint_steps * (model is Model),
        consumers=model is Model,
    )
    with tempfile.TemporaryDirectory(prefix="gridlink-working-") as scratch:
        print(json.encode(measure(scenario, model, options.dir or Path(scratch))).decode())


if __name__ == "__main__":
    main()
