"""The schedule that a run file would give, worked out in one process before anything runs.

The models' decompositions are unknown, so each rank is given an equal run of unmasked cells.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.cuts import most_cuts
from gridlink.config.spec import SCALARS, ComponentSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan import planner
from gridlink.plan.footprint import diameters, footprint
from gridlink.plan.loss_search import refuse_losses
from gridlink.plan.losses.question import may_lose
from gridlink.plan.neighbours import Neighbours
from gridlink.plan.registration import Registration, grid_label, register
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.summary import storage_advice, summarize, worst_disk
from gridlink.wire.plan_report import PlanReport


class _Component:
    def __init__(self, spec: ComponentSpec, homes: list[str]) -> None:
        """`homes` has each rank's broker."""
        grids = {name: Grid.from_file(g.file, **g.options) for name, g in spec.grids.items()}
        self.grids = grids
        runs = {n: np.array_split(np.flatnonzero(g.mask), spec.ranks) for n, g in grids.items()}
        self.shards: dict[str, dict[int, Registration]] = {}
        for rank, home in enumerate(homes):
            cells = {name: each[rank] for name, each in runs.items()}
            self.shards.setdefault(home, {})[rank] = register(spec, grids, cells, {}, rank)
        self.footprints = {shard: footprint(spec, ranks) for shard, ranks in self.shards.items()}


def forecast(run: RunSpec, count: int) -> PlanReport:
    """Components that leave a grid to their program are left out, and so are their couplings."""
    brokers = [f"b{index}" for index in range(count)]
    total = run.ranks
    homes = (brokers[place * count // total] for place in range(total))
    components = {}
    for name, spec in run.components.items():
        mine = [next(homes) for _ in range(spec.ranks)]
        if not _unnamed_grids(spec):
            components[name] = _Component(spec, mine)
    inputs = couplings(run.components)
    if not any({c.producer, c.consumer} <= components.keys() for c in inputs.values()):
        raise ConfigError(
            "To plan before a run, the run file must name the grids at both ends of an input. "
            + "".join(
                f"{name} lacks {grid_label(grid)}. "
                for name, spec in run.components.items()
                for grid in _unnamed_grids(spec)
            )
            + "Or plan a live run, with --dir."
        )
    own, cuts = dict.fromkeys(brokers, 0), most_cuts(run)
    may_log = run.durability != "disk" and not run.recovers_together  # It may run in a job.
    for name, component in components.items():
        readers = [coupling for coupling in inputs.values() if coupling.producer == name]
        for shard, each in component.footprints.items():
            ranks = len(component.shards[shard])
            own[shard] += worst_disk(
                run.components[name], ranks, each.piece_bytes, readers, cuts, logs_puts=may_log
            )
    storage = {b: own[b] + max(own[other] for other in brokers if other != b) for b in brokers}
    return PlanReport(
        inputs={
            key: summarize(coupling, _schedules(coupling, components))
            if {coupling.producer, coupling.consumer} <= components.keys()
            else None
            for key, coupling in inputs.items()
        },
        storage=storage,
        advice=storage_advice(run, max(storage.values())),
    )


def _unnamed_grids(spec: ComponentSpec) -> list[str]:
    used = {each.grid for each in spec.outputs.values()} | {i.grid for i in spec.inputs.values()}
    return sorted(used - {*spec.grids, SCALARS})


def _schedules(coupling: Coupling, components: Mapping[str, _Component]) -> Iterator[ShardSchedule]:
    producer, consumer = components[coupling.producer], components[coupling.consumer]
    if may_lose(coupling):
        source, target = producer.grids[coupling.output.grid], consumer.grids[coupling.input.grid]
        try:
            refuse_losses(coupling, source.cells(), target.cells())
        except ConfigError as error:
            raise ConfigError(f"input {coupling.key}: {error}") from None
    sizes = diameters(coupling, producer.footprints, consumer.footprints)
    everyone = {rank: each for ranks in consumer.shards.values() for rank, each in ranks.items()}
    everyone = dict(surroundings.with_cells(coupling, everyone, []))
    neighbours = Neighbours(coupling, {n: each.footprints for n, each in components.items()})
    for shard, ranks in consumer.shards.items():
        targets = {rank: everyone[rank] for rank in ranks}
        near = {name: producer.footprints[name] for name in neighbours.senders(shard)}
        source_cells = {
            name: planner.answer(coupling, query, producer.shards[name])
            for name, query in planner.query(coupling, targets, near).items()
        }
        yield planner.build(coupling, targets, source_cells, diameters=sizes)
