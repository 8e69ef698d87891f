"""Moves a rank's sums to its broker, where that makes its deliveries much shorter.

If cells are dealt out finely, few of them lie wholly in one producer shard, so their sources travel
raw. The consumer's broker has to read every source anyway, to hand it on. It may as well sum them.
"""

import numpy as np
from msgspec import structs

from gridlink.grids.arrays import Bools, Floats, starts_of
from gridlink.plan.schedule import AssemblyPlan, ShardSchedule
from gridlink.regrid.sparse_operator import SparseOperator

_GAIN = 2
"""How many times shorter a delivery must become."""


def summed_early(schedule: ShardSchedule, gain: int = _GAIN) -> ShardSchedule:
    """The schedule as a near holder serves it. Its ranks' frames keep their bits."""
    if schedule.direct:
        return schedule
    parts, sums = {}, dict(schedule.sums)
    for rank, part in schedule.parts.items():
        finishes = list(part.finishes)
        for k, finish in enumerate(finishes):
            filled = np.diff(finish.operator.starts) > 0
            if finish.stages is None and filled.any() and gain * filled.sum() <= finish.size:
                sums[rank, k] = finish.operator.take(np.flatnonzero(filled))
                finishes[k] = placing(filled, finish.cover)
        parts[rank] = structs.replace(part, finishes=finishes)
    return structs.replace(schedule, parts=parts, sums=sums)


def placing(filled: Bools, cover: Floats) -> AssemblyPlan:
    """For an inbox that has one finished row for each filled position."""
    count = int(filled.sum())
    starts = starts_of(filled.astype(np.int64)).astype(np.int32)
    operator = SparseOperator(starts, np.arange(count, dtype=np.int32), np.ones(count), filled)
    return AssemblyPlan(count, operator, cover)
