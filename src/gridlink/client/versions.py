"""Frames of an input whose fields were edited: each has the fields of its own time."""

from collections.abc import Callable
from functools import partial

import numpy as np

from gridlink.client.dlpack import viewed_out
from gridlink.client.frame import Frame, Out, copy_out
from gridlink.client.overlap import claim_mask
from gridlink.config.spec import InputSpec
from gridlink.config.versions import version_at
from gridlink.grids.arrays import Floats


def served_names(read: InputSpec, start: int) -> dict[str, str]:
    """For a window that begins then: each field's name among those of all versions."""
    version = version_at(read, start)
    return version.served if version else {n: n for n in read.fields if "." not in n}


def of_its_time(whole: Frame, read: InputSpec, out: Out | None) -> Frame:
    """`whole` has the fields of all versions. In `out`, one that is too new becomes missing."""
    budgets, specs = whole._budgets or {}, whole._specs or {}
    version = version_at(read, whole.window[0])
    names = served_names(read, whole.window[0])

    def served(fraction: Callable[[str], Floats], name: str) -> Floats:
        return fraction(names[name])

    frame = Frame(
        whole.time,
        whole.window,
        {name: whole[own] for name, own in names.items()},
        partial(served, whole.fraction),
        {name: budgets[own] for name, own in names.items() if own in budgets},
        {name: specs[own] for name, own in names.items()},
        {part: partial(served, share) for part, share in (whole._parts or {}).items()},
    )
    frame._counted = {name: whole._counted[own] for name, own in names.items() if own in budgets}
    if not (out and version):
        return copy_out(frame, out)
    out = viewed_out(out)
    later = {name: array for name, array in out.items() if name in specs and name not in names}
    for name, array in later.items():
        claim_mask(f'out["{name}"]', array, True)
    copy_out(frame, {name: array for name, array in out.items() if name not in later})
    for array in later.values():
        np.asarray(array)[...] = np.nan
        if isinstance(array, np.ma.MaskedArray):
            array.mask = True
    return frame
