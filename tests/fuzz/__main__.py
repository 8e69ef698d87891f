"""Tries seeds of each target, and prints each kind of fault once. `make fuzz` adds sanitizers."""

import argparse
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.fuzz import data_plane, files, folders, netcdf, settings, shared, streams
from tests.fuzz.cage import fuzz

TARGETS = {
    name: target
    for module in (settings, data_plane, files, folders, netcdf, shared, streams)
    for name, target in module.TARGETS.items()
}


def report(seeds, name):
    """Whether there was a fault."""
    began, kinds = time.monotonic(), {}
    outcomes, faults = fuzz(TARGETS[name], seeds)
    for seed, fault in faults.items():
        kinds.setdefault(fault[:30], []).append(seed)
    lines = [f"{name}: {len(faults)} faults, {dict(outcomes)}, in {time.monotonic() - began:.0f} s"]
    lines += [f"    {len(k)} such as seeds {k[:3]}: {faults[k[0]]}" for k in kinds.values()]
    print("\n".join(lines), flush=True)
    return bool(faults)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m tests.fuzz", description=__doc__)
    parser.add_argument("targets", nargs="*", help=f"by default all: {', '.join(TARGETS)}")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--cases", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    if unknown := set(options.targets) - TARGETS.keys():
        parser.error(f"there is no target {min(unknown)}")
    seeds = range(options.first, options.first + options.cases)
    with ProcessPoolExecutor(options.jobs) as pool:
        sys.exit(any([*pool.map(partial(report, seeds), options.targets or TARGETS)]))
