"""The budgets of a read from an `initial` file, for a rank that knows only its own cells.

Its copies of other ranks' cells must not count. The get waits for nobody, so those ranks are waited
for only when a budget is asked for.
"""

import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import cache
from typing import Any, Protocol

from gridlink.client.frame import Budget
from gridlink.errors import PeerStalled, Timeout
from gridlink.grids.cells import Cells
from gridlink.util import signals
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import STOPPED


class AllCells(Protocol):
    def __call__(self, grid: str, owned: bool = False) -> Cells:
        """The cells of that grid that any of the component's ranks has, or else owns."""


def cells_of_all_ranks(folder: RunFolder, component: str, grid: str, owned: bool = False) -> Cells:
    from gridlink.client.joining.stored_grids import joined_cells

    deadline = time.monotonic() + folder.manifest().run.stalled
    while time.monotonic() < deadline:
        if folder.stopped_file.exists():
            raise STOPPED.error()
        with suppress(Timeout):
            if cells := joined_cells(folder, component, owned):
                return cells[grid]
        signals.wait(time.sleep, 0.2)
    raise PeerStalled(f"This needs all of {component}'s ranks to have joined.", component)


class LateBudgets(Mapping[str, Budget]):
    def __init__(self, names: Collection[str], make: Callable[[], dict[str, Budget]]) -> None:
        self._names, self._made = names, cache(make)

    def __getitem__(self, name: str) -> Budget:
        return self._made()[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._made(),)
