"""Fields on other levels, worked out for each source column of a piece by `_columns.c`."""

from array import array
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from gridlink.regrid import _columns
from gridlink.regrid.blocks import Buffer, Column

FieldPlanes = tuple[int, int]
"""A field's first plane, and that of the other component of its vector or -1."""


class LevelMap(NamedTuple):
    """From a column's levels to the wanted ones. Fields with the same map share its search."""

    levels: int
    along: int
    """The first plane of the field that says where the levels are. With -1, `fixed` does."""
    fixed: bytes
    wanted: bytes
    """Both are float64, in the same units. For layers they are bounds."""
    is_of_layers: bool
    extend: bool

    def apply(self, piece: Buffer, fields: Sequence[FieldPlanes]) -> list[list[Column]]:
        """For each field its new levels, and then for layers the share of each that is valid."""
        made = _columns.to_levels(piece, array("i", chain(*fields)).tobytes(), *self)
        found = []
        for values, valid, shares in zip(made[::3], made[1::3], made[2::3], strict=True):
            levels = zip(values, valid, np.ravel(valid.all(axis=1)), strict=True)
            planes = [Column(level, None if is_whole else mask) for level, mask, is_whole in levels]
            found.append(planes + [Column(share, None) for share in shares])
        return found


class Level(NamedTuple):
    """One of the planes that a map makes of a field."""

    map: LevelMap
    field: FieldPlanes
    number: int
