"""Runs many seeds, and prints those that fail: `python -m tests.simulator --seeds 1000 --jobs 8`"""

import argparse
import logging
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import inf
from unittest.mock import patch

from tests.simulator import (
    aborted,
    backlogs,
    between,
    chains,
    launching,
    leaving,
    months,
    nemesis,
    resuming,
    sharing,
    sickness,
    together,
    tracing,
    unclean,
    variety,
)
from tests.simulator.clock import Breach
from tests.simulator.world import World

KINDS = {
    "harsh": "10 to 30 faults, close together",
    "varied": "the models do rarer things too",
    "dense": "more ranks, with cells dealt in turn",
    "sick": "slow links, stuck disks and so on",
    "together": "the models are inexact, and recover together",
    "traced": "the holders write horizons, readers may be refused, and native threads are late",
    "months": "checkpoints, windows and lags are months",
    "behind": "backlogs are copied slowly, behind the puts",
    "between": "the ocean puts seldom, and is read between its puts",
    "chained": "as between, in jobs that may end between two puts",
    "unclean": "jobs end with one, two or all machines, and no model restarts to the same bits",
    "resuming": "sources lose puts, and readers with checkpoints begin wherever they may",
    "aborted": "in a job, both of a shard's holders die at once, and at most one kernel with them",
    "leaving": "the models recover together, while a reader detaches and a guest reads",
    "job": "with any other kind: the brokers are in a scheduler's job, so they log their puts",
    "launched": "the coordinator's policy restarts the ranks, through a launcher",
    "shared": "each machine has a launcher, as under --share, and one of them meets a fault",
}
MIX = [
    (),
    ("behind",),
    ("together",),
    *[("varied",)] * 3,
    ("traced",),
    *[("sick",)] * 2,
    ("varied", "dense"),
]
"""By a seed's last digit."""
CPU_SECONDS = 600
"""For one seed, which usually takes one."""


def kinds_of(options, seed):
    mixed = MIX[seed % len(MIX)] if options.mixed else ()
    return [kind for kind in KINDS if getattr(options, kind) or kind in mixed]


def simulate(kinds, seed, trace=None):
    source = sickness if "sick" in kinds else variety if "varied" in kinds else nemesis
    source = together if "together" in kinds else source
    source = tracing if "traced" in kinds else source
    source = months if "months" in kinds else source
    source = backlogs if "behind" in kinds else source
    source = between if "between" in kinds else source
    source = chains if "chained" in kinds else source
    source = leaving if "leaving" in kinds else source
    source = launching if "launched" in kinds else source
    source = sharing if "shared" in kinds else source
    source = resuming if "resuming" in kinds else source
    source = unclean if "unclean" in kinds else source
    source = aborted if "aborted" in kinds else source
    with patch.object(World, "is_always_in_job", "job" in kinds):
        return source.simulate(seed, trace, harsh="harsh" in kinds, dense="dense" in kinds)


def _spinning(*_):
    raise Breach("spin", f"no end after {CPU_SECONDS} s of processor time")


def outcome(options, until, seed):
    """What went wrong, if anything did, and counts of what happened."""
    if time.monotonic() > until:
        return "", Counter()
    kinds = kinds_of(options, seed)
    signal.signal(signal.SIGPROF, _spinning)
    signal.setitimer(signal.ITIMER_PROF, CPU_SECONDS)
    try:
        world = simulate(kinds, seed)
    except Breach as breach:
        again = " --".join([f"--first {seed}", *kinds])
        return f"{again}: {' '.join(str(breach).split()):.400}", Counter(seeds=1, failed=1)
    counts = Counter(world.faults, seeds=1)
    counts["seeds past the promise"] = world.beyond
    counts["simulated seconds"] = round(world.clock.now)
    return "", counts


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=inf, help="begin no seed after so long")
    parser.add_argument("--trace", action="store_true", help="print all of the first seed")
    parser.add_argument("--counts", action="store_true", help="print how often each fault struck")
    parser.add_argument("--mixed", action="store_true", help="plain, varied, sick or dense by seed")
    for kind, meaning in KINDS.items():
        parser.add_argument(f"--{kind}", action="store_true", help=meaning)
    options = parser.parse_args()
    if options.trace:
        logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="LOG %(message)s")
        simulate(kinds_of(options, options.first), options.first, print)
        return 0
    logging.disable()
    began, totals = time.monotonic(), Counter()
    seeds = range(options.first, options.first + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        for failure, counts in pool.map(
            partial(outcome, options, began + 60 * options.minutes), seeds
        ):
            totals += counts
            if failure:
                print(failure, flush=True)
    if options.counts:
        print(", ".join(f"{name}: {count}" for name, count in totals.most_common()))
    took = time.monotonic() - began
    print(f"{totals['failed']} of {totals['seeds']} seeds failed, in {took:.0f} s")
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
