"""Frames of an input whose fields were edited: each has the fields of its own time."""

from collections.abc import Callable
from functools import partial

from gridlink.client.frame import Frame
from gridlink.config.spec import InputSpec
from gridlink.config.versions import version_at
from gridlink.grids.arrays import Floats


def served_names(read: InputSpec, start: int) -> dict[str, str]:
    """For a window that begins then: each field's name among those of all versions."""
    version = version_at(read, start)
    return version.served if version else {n: n for n in read.fields if "." not in n}


def of_its_time(whole: Frame, read: InputSpec) -> Frame:
    """`whole` has the fields of all versions."""
    budgets, specs = whole._budgets or {}, whole._specs or {}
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
    return frame
