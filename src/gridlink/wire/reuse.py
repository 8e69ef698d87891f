"""Tells when memory that was handed out may be written again.

Every view of an array refers to it, so its reference count says whether anyone can still see it.
"""

import sys
from collections.abc import Sequence


def _references(held: Sequence[object], at: int) -> int:
    return sys.getrefcount(held[at])


_ALONE = _references([object()], 0)
"""Measured, since the count includes references of the interpreter's own."""


def is_unused(held: Sequence[object], at: int, own_views: int = 0) -> bool:
    """Whether nothing refers to `held[at]` but `held`, and that many views that its owner keeps."""
    return _references(held, at) <= _ALONE + own_views
