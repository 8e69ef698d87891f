"""A field that is lazy, foreign or in parts, as one numpy array that has all of its masks."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from gridlink.client.dlpack import viewed
from gridlink.errors import UsageError

_NUMBERS = frozenset({float, int, bool})
_DEEPEST = 8
"""No field has more dimensions, and a list may hold itself."""


def is_sequence(values: Any) -> bool:
    """Whether numpy would take it item by item."""
    return (
        hasattr(values, "__len__")
        and hasattr(values, "__getitem__")
        and not isinstance(values, str | bytes | memoryview | Mapping)
        and not any(hasattr(values, a) for a in ("__array__", "__array_interface__", "__dlpack__"))
    )


def gathered(values: Any, what: str, depth: int = 0) -> Any:
    """What is no array of numbers is given back, for the writer to refuse."""
    if hasattr(values, "__dask_graph__"):
        values = values.compute()  # Its `__array__` drops the mask.
    try:
        if not is_sequence(values):
            values = viewed(values, what)
            return np.asanyarray(values) if hasattr(values, "__array__") else values
        if _NUMBERS.issuperset(map(type, values)):
            return values
        if depth == _DEEPEST:
            raise ValueError("it is nested too deeply")
        return np.ma.stack([np.ma.asanyarray(gathered(each, what, depth + 1)) for each in values])
    except (TypeError, ValueError) as error:
        raise UsageError(f"{what} is not an array: {error}") from None
