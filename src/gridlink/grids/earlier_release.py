"""Switches by which a run that an earlier release began keeps its grids, whatever they are now.

None lets a wrong grid into a run: `join` takes an earlier grid only if the run has its digest.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

VARIABLE = "GRIDLINK_EARLIER_GRIDS"
"""It defers refusals in a model's own code, which makes its grid before it names its run."""


class _Switch:
    def __init__(self, variable: str = "") -> None:
        self._variable, self._on = variable, ContextVar("on", default=False)

    def __bool__(self) -> bool:
        return self._on.get() or os.environ.get(self._variable) == "1"

    @contextmanager
    def __call__(self, on: bool = True) -> Iterator[None]:
        token = self._on.set(on)
        try:
            yield
        finally:
            self._on.reset(token)


as_in_0_3 = _Switch()
"""Files and corners are taken as that release took them, without the later rules and checks."""
as_in_0_4 = _Switch()
"""Files are read with the masks, angles and edges that that release got wrong."""
refusals_deferred = _Switch(VARIABLE)
"""A grid that only 0.3.0 would make is made all the same, and carries its `refusal`."""
copies_unchecked = _Switch()
"""Where the first copy of a cell stands, the others may be anything. For cells that are stored."""
