"""How much the brokers may keep: what `gridlink plan` counts on, in two copies."""

from dataclasses import replace

import numpy as np

from gridlink.config.coupling import couplings
from gridlink.config.cuts import most_cuts
from gridlink.config.runfile import parse
from gridlink.plan.summary import worst_disk, worst_storage
from tests.chaos.workload import OUTPUT

_COPIES = 2
_CELL = 32
"""The bytes that a cell may take in a registration or a schedule, which the plan leaves out."""


def allowance(workload):
    """The bytes in all memories, and on all disks."""
    declared = {name: replace(c, guest=False) for name, c in workload.components.items()}
    run = parse(replace(workload, components=declared).run_file())
    specs, cuts = run.components, most_cuts(run)
    inputs, memory, disk = couplings(specs).values(), 0, 0
    for machine in range(workload.machines):
        for name, component in declared.items():
            ranks = [rank for each, rank in workload.share(machine) if each == name]
            cells = int((np.isin(component.owner, ranks) & component.mesh.mask).sum())
            row = 8 * (component.levels or workload.levels)
            row += sum(np.dtype(dtype).itemsize for dtype in workload.patterns.values())
            sizes, fed = {OUTPUT: cells * row}, [c for c in inputs if c.producer == name]
            spec = specs[name]
            memory += worst_storage(spec.outputs, sizes, fed, cuts, spec.checkpoint_every)
            if ranks:
                disk += worst_disk(spec, len(ranks), sizes, fed, cuts, logs_puts=workload.logs_puts)
    ends = [*declared, *(end for c in inputs for end in (c.producer, c.consumer))]
    geometry = _CELL * sum(len(declared[name].mesh.mask) for name in ends)
    return tuple(_COPIES * (planned + geometry) for planned in (memory, disk))
