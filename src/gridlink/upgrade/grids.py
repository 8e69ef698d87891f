"""Makes a grid again as an earlier release made it, for a run or recording that was begun on that.

No wrong grid gets into a run this way: an earlier one is taken only if its digest is stored.
"""

import os
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, suppress
from copy import copy
from typing import Any, NamedTuple

from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.grids.centres import check_centres, refusal_of_centres
from gridlink.grids.grid import Grid, refused_file
from gridlink.grids.readings import EVERYWHERE, Steps, replaced, replacing
from gridlink.upgrade import grid_steps

Grids = Mapping[str, Grid]


class Reading(NamedTuple):
    release: str
    steps: Steps

    def applied(self) -> AbstractContextManager[None]:
        return replacing(self.steps)

    def as_begun(self, grids: Grids, is_stored: Callable[[str], bool], has_joined: bool) -> Grids:
        """Once all ranks have joined, their cells are compared with stored ones."""
        kept = dict(grids)
        for name, grid in grids.items():
            with suppress(ConfigError):
                earlier = self._remade(grid)
                if self is not OF_0_5 and grid.has_copies:
                    earlier.standing_copy = "first, unchecked" if has_joined else "first"
                is_other = earlier.digest != grid.digest or earlier.standing_copy != "owned"
                if (grid.refusal or is_other) and not earlier.refusal and is_stored(earlier.digest):
                    fault = self.fault(grid.refusal)
                    earlier.fault = "" if not fault or _is_alike(grid, earlier) else fault
                    kept[name] = earlier
        return kept

    def _remade(self, grid: Grid) -> Grid:
        if grid.read_from:
            with self.applied():
                return Grid.from_file(grid.read_from[0], **grid.read_from[1])
        earlier = copy(grid)
        if self is OF_0_3 or (self is OF_0_4 and grid.is_rectilinear):
            earlier.parallels, earlier.refusal = False, ""
            for cached in ("digest", "area"):
                vars(earlier).pop(cached, None)
        return earlier

    def fault(self, refusal: str = "") -> str:
        """What is wrong with a grid that it makes otherwise than today. Round-off is no fault."""
        if self is OF_0_5:
            return ""
        today = f"refuse it: {refusal}" if refusal else "correct its cells, angles or mask."
        return f"goes on with its grid as Gridlink {self.release} made it. A new run would {today}"


def _is_alike(grid: Grid, earlier: Grid) -> bool:
    """Whether the two differ only by round-off."""
    is_same_kind = earlier.standing_copy == grid.standing_copy and not grid.refusal
    return is_same_kind and grid.with_bits_of(earlier.cells(), "") is not None


OF_0_3 = Reading("0.3.0", grid_steps.OF_0_3)
OF_0_4 = Reading("0.4.0", grid_steps.OF_0_4)
OF_0_5 = Reading("0.5.0", grid_steps.OF_0_5)
UNCHECKED, BY_THE_PROCESSOR = OF_0_3, OF_0_5


def readings(unchecked: bool) -> list[Reading]:
    """Those to try, in order, for a run that may have `unchecked` grids or not."""
    return [OF_0_3] * unchecked + [OF_0_5, OF_0_4]


def _despite(refusal: ConfigError, path: str | os.PathLike[str], given: Mapping[str, Any]) -> Grid:
    for reading in OF_0_3, OF_0_4:
        with suppress(ConfigError), reading.applied():
            grid = Grid.from_file(path, **given)
            grid.refusal = str(refusal)
            return grid
    raise refusal


def _noted_refusal(cells: Cells) -> str:
    try:
        check_centres(cells)
    except ConfigError as error:
        return str(error)
    return ""


_DEFERRING: Steps = {refused_file: _despite, refusal_of_centres: _noted_refusal}


def deferring_refusals() -> AbstractContextManager[None]:
    """Within this, a grid that only an earlier release would make is made, with its `refusal`."""
    return replacing({**replaced(), **_DEFERRING})


def defer_all_refusals() -> None:
    EVERYWHERE.update(_DEFERRING)
