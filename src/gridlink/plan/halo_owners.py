"""Finds an unmasked cell that is only in halos, on a grid of which no rank knows the whole.

Its owner could be in any shard, and may have masked it or given it other corners. So all shards
list their cells, by index alone.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct

from gridlink.config.spec import ComponentSpec
from gridlink.grids.arrays import Ints, distinct, locate
from gridlink.plan import codec
from gridlink.plan.footprint import Footprint, no_owner
from gridlink.plan.registration import LocalCells, Registration
from gridlink.regrid.blocks import Buffer

_WINDOW = 1 << 26
"""So many indices are searched at a time, with a byte for each, however large the grid is."""


class _Listing(Struct, frozen=True, eq=False):
    """One shard's cells of one grid."""

    digests: list[str]
    owned: Ints
    """Masked ones too."""
    sought: Ints
    """The unmasked cells of its halos that are not among those."""


def applies(spec: ComponentSpec, footprint: Footprint) -> bool:
    written = {output.grid for output in spec.outputs.values()}
    return any(patch.partial for name, patch in footprint.grids.items() if name in written)


def listing(spec: ComponentSpec, ranks: Mapping[int, Registration]) -> bytes:
    """A shard's answer, for each grid that is put."""
    written = sorted({output.grid for output in spec.outputs.values()})
    grids = {name: _list([each.grids[name] for each in ranks.values()]) for name in written}
    return codec.encode(grids, compact=True)


def _list(shares: Sequence[LocalCells]) -> _Listing:
    own, unmasked = [], []
    for share in shares:
        index = share.cells.index[share.places.ravel()]
        own.append(index if share.halo is None else index[~share.halo])
        unmasked.append(share.cells.index[share.cells.mask])
    owned, given = distinct(np.concatenate(own)), distinct(np.concatenate(unmasked))
    digests = sorted({share.digest for share in shares})
    return _Listing(digests, owned, given[~locate(owned, given)[1]])


def find_unowned(component: str, listings: Sequence[bytes | Buffer]) -> str:
    """The fault, if any, given every shard's listing. Only one is unpacked at a time."""

    def unpacked() -> Iterator[dict[str, _Listing]]:
        return (codec.decode(each, dict[str, _Listing]) for each in listings)

    digests, windows = dict[str, set[str]](), set[tuple[str, int]]()
    for grids in unpacked():
        for grid, listed in grids.items():
            digests.setdefault(grid, set()).update(listed.digests)
            windows.update((grid, int(window)) for window in distinct(listed.sought // _WINDOW))
    if any(len(each) > 1 for each in digests.values()):
        return ""  # The footprints show that the grids differ, which is the better message.
    for grid, window in sorted(windows):
        is_unowned = np.zeros(_WINDOW, bool)
        for grids in unpacked():
            is_unowned[_within(window, grids[grid].sought)] = True
        for grids in unpacked():
            is_unowned[_within(window, grids[grid].owned)] = False
        if is_unowned.any():
            return f"{component}: {no_owner(window * _WINDOW + int(is_unowned.argmax()), grid)}"
    return ""


def _within(window: int, index: Ints) -> Ints:
    return np.asarray(index[index // _WINDOW == window] % _WINDOW)
