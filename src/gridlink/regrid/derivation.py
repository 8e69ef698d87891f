"""The planes of expressions and other levels, worked out for each source cell of a piece.

Every operation here is one that IEEE 754 rounds exactly, so all processors give the same bits.
"""

from collections.abc import Callable
from functools import cached_property, reduce
from typing import Any, NamedTuple

import numpy as np

from gridlink.config.expressions import Operation, Term
from gridlink.grids.arrays import Floats
from gridlink.regrid import blocks, compass
from gridlink.regrid.blocks import Buffer, Column
from gridlink.regrid.columns import FieldPlanes, Level, LevelMap


def _power(base: Any, exponent: float) -> Any:
    product = reduce(np.multiply, [base] * abs(int(exponent)), np.ones_like(base))
    return np.divide(1, product) if exponent < 0 else product


def _extreme(beats: Callable[[Any, Any], Any]) -> Callable[..., Any]:
    """Of 0 and -0 it keeps the first, where numpy's choice depends on the processor."""
    return lambda *values: reduce(lambda a, b: np.where(beats(b, a) | (b != b), b, a), values)


_OPERATORS: dict[str, Callable[..., Any]] = {
    "+": np.add,
    "-": np.subtract,
    "*": np.multiply,
    "/": np.divide,
    "**": _power,
    "negative": np.negative,
    "abs": np.abs,
    "sqrt": np.sqrt,
    "min": _extreme(np.less),
    "max": _extreme(np.greater),
}


@np.errstate(all="ignore")  # An unmasked NaN or infinity is data.
def evaluate(term: Term, fields: dict[str, Floats]) -> Any:
    def value(term: Term) -> Any:
        if isinstance(term, Operation):
            return _OPERATORS[term.operator](*map(value, term.operands))
        return fields[term] if isinstance(term, str) else term

    return value(term)


class Formula(NamedTuple):
    """One plane of an expression."""

    term: Term
    planes: tuple[tuple[str, int], ...]
    """Where each of its fields lies in a piece."""

    def apply(self, piece: "_Planes") -> Column:
        fields = {name: np.asarray(piece[k].values, np.float64) for name, k in self.planes}
        values = evaluate(self.term, fields)
        values[values != values] = np.nan  # Processors differ in the sign of a new NaN.
        masks = [counts for _, k in self.planes if (counts := piece[k].counts) is not None]
        if not masks:
            return Column(values, None)
        valid = reduce(np.minimum, masks)
        values[valid == 0] = 0
        return Column(values, valid)


class Component(NamedTuple):
    """One of a bearing's, as `compass` has them."""

    bearing: int | Formula | Level
    turn: float
    number: int

    def apply(self, piece: "_Planes") -> Column:
        values, counts = piece[self.bearing]
        own = compass.components(values, self.turn)[self.number]
        return Column(own if counts is None else np.where(counts, own, 0), counts)


Derived = Formula | Component | Level
Derivation = tuple[int | Derived, ...]
"""The planes of a new piece: each is one of the old piece's, or is worked out from those."""


def derive(derivation: Derivation, piece: Buffer) -> Buffer:
    planes = _Planes(derivation, piece)
    return blocks.assemble([planes[each] for each in derivation], steps=1, mask_width=1)


class _Planes:
    """Those of a piece, and those that can be made of it."""

    def __init__(self, derivation: Derivation, piece: Buffer) -> None:
        self._piece = piece
        wanted: dict[LevelMap, dict[FieldPlanes, None]] = {}
        for each in (e.bearing if isinstance(e, Component) else e for e in derivation):
            if isinstance(each, Level):
                wanted.setdefault(each.map, {})[each.field] = None
        self._levels = {
            (map, field): planes
            for map, fields in wanted.items()
            for field, planes in zip(fields, map.apply(piece, [*fields]), strict=True)
        }

    @cached_property
    def _own(self) -> list[Column]:
        return blocks.columns(self._piece)

    def __getitem__(self, plane: int | Derived) -> Column:
        if isinstance(plane, Level):
            return self._levels[plane.map, plane.field][plane.number]
        return self._own[plane] if isinstance(plane, int) else plane.apply(self)
