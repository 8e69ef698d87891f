"""The digest of a grid. Runs and archives have stored it, so it must never change."""

from collections.abc import Iterable, Sequence

import xxhash


def digest_of(
    shape: tuple[int, ...],
    is_rectilinear: bool,
    given: Sequence[bool],
    parallels: bool,
    content: Iterable[bytes | memoryview],
) -> str:
    """`given` tells which it has of four extras: two of centres, the model's areas and angles.

    The `content` is the longitudes, the latitudes, the mask's bits if any cell is masked, and then
    those extras. It may be cut anywhere.
    """
    hasher = xxhash.xxh3_128(repr((shape, is_rectilinear, list(given))).encode())
    hasher.update(b"parallels" * parallels)
    for part in content:
        hasher.update(part)
    return hasher.hexdigest()
