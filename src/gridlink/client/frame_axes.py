"""Where and when a frame's values lie. It is worked out only for a frame that is asked."""

from typing import Any, NamedTuple

from numpy.typing import NDArray

from gridlink.config.spec import SCALARS, RunSpec
from gridlink.grids.arrays import Floats
from gridlink.grids.cells import Cells
from gridlink.grids.dimensions import tile_of

FRAME_TIME = "model time of the frame"
"""The `long_name` of a frame's `time`. What is computed from a frame may be put at any time."""


class FrameAxes(NamedTuple):
    roles: tuple[str, ...] = ("y", "x")
    centres: tuple[Floats, Floats] | None = None
    """Longitudes and latitudes, shaped like the rank's cells."""
    start: str = ""
    calendar: str = ""


def axes_of(run: RunSpec, grid: str, cells: Cells, places: NDArray[Any]) -> FrameAxes:
    lon, lat = cells.centres()
    centres = None if grid == SCALARS else (lon[places], lat[places])
    return FrameAxes(tile_of(cells, places).roles, centres, run.start, run.calendar)
