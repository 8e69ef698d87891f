from typing import Any

from numpy.typing import NDArray

def to_levels(
    piece: NDArray[Any],
    fields: bytes,
    levels: int,
    along: int,
    fixed: bytes,
    wanted: bytes,
    layers: bool,
    extend: bool,
    /,
) -> list[NDArray[Any]]:
    """Three arrays for each field, shaped (levels, rows): its values, validity and any shares."""
