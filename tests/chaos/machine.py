"""Runs one machine's ranks: `python -m tests.chaos.machine RECORDS RUN_DIR ocean:0 ocean:1`.

A rank that gets SIGKILL is started again. One that ends in any other way is not.
"""

import argparse
import os
import random
import signal
import time
from pathlib import Path

import gridlink
from gridlink.util.orphans import die_with
from tests.chaos import rank as model
from tests.chaos.workload import Workload


def supervise(workload, records, run, ranks, power_cuts):
    """Ranks are forked, so that they start at once and share their grids' memory."""
    components = {name: workload.components[name] for name, _ in ranks}
    grids = {name: component.mesh.grid() for name, component in components.items()}
    _loaded = gridlink.join, [(c.owner, c.mesh.area) for c in components.values()]
    supervisor, running = os.getpid(), {}

    def start(name, rank, delay):
        if (pid := os.fork()) == 0:
            die_with(supervisor)
            time.sleep(delay)
            model.main(workload, records, run, grids[name], name, rank, power_cuts)
        running[pid] = name, rank

    for name, rank in ranks:
        start(name, rank, 0)
    while running:
        pid, status = os.wait()
        name, rank = running.pop(pid)
        if os.waitstatus_to_exitcode(status) == -signal.SIGKILL:
            start(name, rank, random.choice([0, 0.05, 0.5]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="a folder that holds workload.json")
    parser.add_argument("run", type=Path, help="this machine's run folder")
    parser.add_argument("ranks", nargs="*", metavar="COMPONENT:RANK")
    parser.add_argument("--share", type=int, help="run the ranks that begin on this machine")
    parser.add_argument("--power-cuts", type=int, default=0, help="of all machines, so far")
    parser.add_argument("--layout", type=int, default=0, help="redecompositions, so far")
    options = parser.parse_args()
    workload = Workload.load(options.records).dealt(options.layout)
    ranks = [(name, int(rank)) for name, rank in (text.split(":") for text in options.ranks)]
    ranks += workload.share(options.share)
    supervise(workload, options.records, options.run, ranks, options.power_cuts)


if __name__ == "__main__":
    main()
