"""The demo's dense layout on many brokers of this host, with bundles by one hop or by two.

The brokers share the host's cores, so their CPU time says more about separate machines than the
exchange time does. They also take turns, so that a relay's short wait ends before its senders
have run. `--stretch` lengthens the waits by the number of brokers that share a core.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from gridlink.apps.demo import driver
from gridlink.apps.demo.scenario import LARGE, Scenario
from gridlink.apps.demo.summary import summarize
from gridlink.launch import claims

_WARM_UP = 3
"""Exchanges that do not count."""
_STRETCH = """
import sys

if "gridlink.launch.nursery" in sys.orig_argv:
    from gridlink.broker import dispatch, freight, gathering

    gathering.HOLD *= {0}
    freight.LEISURE *= {0}
    dispatch.LEAST_PATIENCE *= {0}
    dispatch.MOST_PATIENCE *= {0}
"""


def scenario(options: argparse.Namespace) -> Scenario:
    """The large run at this many machines, with fewer ranks, and a share of the cells."""
    fraction = options.machines / LARGE.machines
    return replace(
        LARGE.scaled(fraction * options.cells),
        ranks=LARGE.scaled(fraction * options.ranks / 10).ranks,
        machines=options.machines,
        layout="dense",
        steps=options.steps,
        step_seconds=options.step_seconds,
        imbalance=0.0,
        consumers=False,
    )


def measure(wanted: Scenario, delivery: str, directory: Path) -> dict[str, Any]:
    driver.prepare(wanted, directory)
    file = directory / driver.RUN_FILE
    file.write_text(file.read_text().replace("\nfrom = ", f'\ndelivery = "{delivery}"\nfrom = '))
    samples: list[tuple[int, float]] = []
    due = [_WARM_UP, wanted.steps]

    def watch(job: driver.Job) -> None:
        while due and (done := job.exchanges) >= due[0]:
            del due[0]
            time.sleep(wanted.step_seconds / 3)  # The cursors have gone back by then.
            brokers = claims.processes(job.folder).values()
            samples.append((done, sum(sum(broker.cpu_times()[:2]) for broker in brokers)))

    driver.run_here(directory, watch)
    summary = summarize(directory)
    if summary.faults:
        sys.exit("FAILED: " + "; ".join(summary.faults))
    exchange = summary.exchange_ms[_WARM_UP - 1 :]
    steps, cpu = np.subtract(samples[1], samples[0])
    each = cpu / max(steps, 1) / wanted.machines
    return {
        "machines": wanted.machines,
        "delivery": delivery,
        "exchange_p50_ms": round(np.median(exchange)),
        "exchange_worst_ms": round(max(exchange)),
        "broker_cpu_ms_a_step": round(1e3 * each, 1),
        "overdue_receipts": sum(
            log.read_text().count("gave no receipt") for log in directory.glob("logs/*.log")
        ),
        "setup_s": round(summary.setup_seconds),
        "broker_mb": round(summary.broker_resident_mb),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.two_hops", description=__doc__)
    parser.add_argument("--machines", type=int, default=60)
    parser.add_argument("--ranks", type=int, default=1, help="on each machine")
    parser.add_argument("--cells", type=float, default=0.1, help="1 is the large run's load")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--step-seconds", type=float, default=1.0)
    parser.add_argument("--delivery", nargs="+", default=["bundled", "relayed"])
    parser.add_argument("--stretch", action="store_true")
    parser.add_argument("--dir", type=Path, help="keep the runs here")
    options = parser.parse_args()
    for turn, delivery in enumerate(options.delivery):
        with tempfile.TemporaryDirectory() as scratch:
            if options.stretch:
                sharing = max(1, options.machines / len(os.sched_getaffinity(0)))
                Path(scratch, "sitecustomize.py").write_text(_STRETCH.format(sharing))
                os.environ["PYTHONPATH"] = scratch
            directory = (options.dir or Path(scratch)) / f"{turn}-{delivery}"
            print(json.dumps(measure(scenario(options), delivery, directory)), flush=True)


if __name__ == "__main__":
    main()
