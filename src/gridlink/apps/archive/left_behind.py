"""The reads that a rank over land had yet to write when the archiver's ranks were changed.

Such a rank holds no step, so those reads are released. Without a source, though, all are alike.
"""

from dataclasses import replace

import numpy as np

from gridlink import Frame, RunHandle
from gridlink.apps.consumer import Read
from gridlink.spec import MergedCoupling


def has_no_source(read: Read, places: slice) -> bool:
    """Of some of the read's cells."""
    if any(read.frame.fraction(name)[..., places].any() for name in read.frame):
        return False
    coupling = read.link.couplings[read.name]
    parts = list(coupling.parts) if isinstance(coupling, MergedCoupling) else [None]
    return not any(read.link.coverage(read.name, part)[places].any() for part in parts)


def oldest_kept(handle: RunHandle, read: Read) -> int:
    """The earliest read of this input that any of the component's ranks may yet write."""
    coupling, status = read.link.couplings[read.name], handle.status(read.link.run.lost)
    own = [rank for rank in status.ranks if rank.component == read.link.component]
    cursors = (rank.inputs.get(p.name, read.time) for rank in own for p in coupling.each_part())
    return max(coupling.first, min(cursors, default=read.time) - coupling.input.every)


def earlier_read(read: Read, places: slice, t: int) -> Read:
    """What those cells, which have no source, had at `t`."""
    coupling, cells, fields = read.link.couplings[read.name], read.cells[places], {}
    then, now = coupling.at(t), coupling.at(read.time)
    for name, spec in then.fields.items():
        if then.fields[name] == now.fields.get(name):
            fields[name] = read.frame[name][..., places]
        else:
            shape = (spec.levels, len(cells)) if spec.levels else len(cells)
            fields[name] = np.ma.masked_array(np.zeros(shape), True)
    frame = Frame(t, coupling.window(t), fields, lambda name: np.zeros(fields[name].shape))
    return replace(read, time=t, frame=frame, cells=cells, repeated=True)
