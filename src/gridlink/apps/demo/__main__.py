"""One of the demo's programs: `python -m gridlink.apps.demo DIR COMPONENT [MACHINE]`."""

import os
import sys
from pathlib import Path

from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.world import World
from gridlink.cluster.etcd_process import die_with
from gridlink.wire.folder import RunFolder


def main(directory: Path, component: str, machine: int | None) -> bool:
    die_with(os.getppid())
    scenario = Scenario.load(directory)
    ranks = scenario.share(component, machine)
    records = Ledger(directory).open(component, ranks)
    brokers = RunFolder(directory).manifest().local if machine is None else []
    world = World(scenario)
    if component in MODELS:
        split = world.split(component)
    else:
        from gridlink.apps.demo.consumers import run_consumer

    def work(rank: int) -> None:
        if brokers:
            os.environ["GRIDLINK_BROKER"] = brokers[scenario.machine(component, rank)]
        record = records[rank - ranks.start, ...]
        if component in MODELS:
            Model(world, component, rank, split(rank), record).run(directory)
        else:
            run_consumer(world, component, rank, record, directory)

    return fork_ranks(work, ranks)


if __name__ == "__main__":
    where, name, *share = sys.argv[1:]
    sys.exit(0 if main(Path(where), name, int(share[0]) if share else None) else 1)
