"""Benchmarks across machines. Run the same command on each host, with its own --machine.

The last host prints the figures, and exits non-zero if any machine failed.
"""

import argparse
import json
import resource
import sys
import time
import traceback
from multiprocessing import Process
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import scale_demo, scale_floor, scale_network
from benchmarks.scale_meeting import Gatherer, Machine

_KINDS: dict[str, Any] = {"demo": scale_demo, "floor": scale_floor, "network": scale_network}
_LAST_WORDS = 20.0
"""Seconds for which the gatherer outlasts the machines' patience."""


def gather(options: argparse.Namespace, hosts: list[str], deadline: float) -> None:
    """A machine that is to be lost is not waited for."""
    gatherer = Gatherer(hosts[-1])
    notes, due = gatherer.notes, set(range(len(hosts))) - {getattr(options, "lose", None)}
    while due - set(notes["left"]) and time.monotonic() < deadline + _LAST_WORDS:
        time.sleep(0.5)
        if time.monotonic() > deadline and not notes["failed"]:
            gatherer.note("failed", len(hosts) - 1, "The time is up.")
    faults = [f"{hosts[k]}: {text}" for k, text in notes["failed"].items()]
    faults += [f"{hosts[k]} did not report" for k in due - set(notes["left"])]
    try:
        figures = _KINDS[options.kind].report(options, notes)
        print(json.dumps({name: np.round(value, 2).tolist() for name, value in figures.items()}))
    except Exception:
        faults.append(traceback.format_exc())
    if faults:
        sys.exit(f"FAILED, {len(faults)} times:\n" + "\n".join(faults[:3] + faults[3:][-1:]))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.scale", description=__doc__)
    parser.add_argument("hosts", type=Path, help="a file with a host on each line")
    parser.add_argument("--machine", type=int, required=True, help="this host's line, from 0")
    parser.add_argument("--patience", type=float, default=600, help="seconds for everything")
    kinds = parser.add_subparsers(dest="kind", required=True)
    for name, kind in _KINDS.items():
        kind.add_options(kinds.add_parser(name, description=kind.__doc__))
    return parser.parse_args()


def main() -> None:
    options = parse()
    hosts, deadline = options.hosts.read_text().split(), time.monotonic() + options.patience
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    gatherer = Process(target=gather, args=[options, hosts, deadline])
    if gathers := options.machine == len(hosts) - 1:
        gatherer.start()
    machine = Machine(hosts, options.machine, deadline)
    try:
        _KINDS[options.kind].run(options, machine)
    except Exception as error:
        machine.note("failed", f"{type(error).__name__}: {error}")
        raise
    finally:
        machine.note("left", "")
    if gathers:
        gatherer.join()
        sys.exit(gatherer.exitcode)


if __name__ == "__main__":
    main()
