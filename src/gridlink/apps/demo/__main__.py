"""The demo's programs.

`python -m gridlink.apps.demo DIR COMPONENT` forks all of a component's ranks. With no arguments it
is the one rank that `gridlink broker --share` or `gridlink run` has named in the environment.
"""

import os
import sys
from pathlib import Path

from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.world import World


def main(directory: Path, component: str, alone: bool, model: type[Model] = Model) -> bool:
    scenario, ledger = Scenario.load(directory), Ledger(directory)
    ranks = range(scenario.ranks[component])
    if alone:
        rank = int(os.environ["GRIDLINK_RANK"])
        ranks = range(rank, rank + 1)
    ledger.create(scenario, component, ranks)
    records = ledger.open(component, ranks)
    world = World(scenario)
    if component in MODELS:
        split = world.split(component)
    else:
        from gridlink.apps.demo.consumers import run_consumer

    def work(rank: int) -> None:
        record = records[rank - ranks.start, ...]
        if component in MODELS:
            model(world, component, rank, split(rank), record).run(directory)
        else:
            record["home"] = os.environ.get("GRIDLINK_BROKER", "").encode()
            record["pid"] = os.getpid()
            run_consumer(world, component, rank, record, directory)

    if alone:
        work(ranks.start)
        return True

    from gridlink import RunHandle
    from gridlink.apps.demo.processes import fork_ranks
    from gridlink.util.orphans import die_with

    die_with(os.getppid())
    brokers = RunHandle(directory).local_brokers()

    def work_at_home(rank: int) -> None:
        os.environ["GRIDLINK_BROKER"] = brokers[scenario.machine(component, rank)]
        work(rank)

    return fork_ranks(work_at_home, ranks)


if __name__ == "__main__":
    alone = len(sys.argv) == 1
    where, name = sys.argv[1:] or (os.environ["GRIDLINK_RUN"], os.environ["GRIDLINK_COMPONENT"])
    sys.exit(0 if main(Path(where), str(name), alone) else 1)
