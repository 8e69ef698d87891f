"""Reads which cells each rank owned, as 0.7.0 noted beside a recorded input with a budget.

Such a recording lacks the ranks' shares of the budget. The notes let a replay count them again.
"""

from pathlib import Path

import xxhash

from gridlink.grids.cells import Cells
from gridlink.plan import codec


def noted_owners(folder: Path) -> list[Cells]:
    """Each recorded rank's cells. A damaged note is left out: its name ends with its digest."""
    notes = ((file.stem, file.read_bytes()) for file in sorted(folder.glob("*.owned")))
    sound = (
        content for name, content in notes if name.endswith(xxhash.xxh3_128_hexdigest(content))
    )
    return [codec.decode(content, Cells) for content in sound]
