"""Two switches by which a run that 0.3.0 began keeps its grids, whatever is made of them now.

Neither lets a wrong grid into a run: `join` takes what 0.3.0 made only if the run has its digest.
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
refusals_deferred = _Switch(VARIABLE)
"""A grid that only that release would make is made all the same, and carries its `refusal`."""
