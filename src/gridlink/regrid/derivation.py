"""The planes of expressions, worked out for each source cell of a piece.

Every operation here is one that IEEE 754 rounds exactly, so all processors give the same bits.
"""

from collections.abc import Callable
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from gridlink.config.expressions import Operation, Term
from gridlink.grids.arrays import Floats
from gridlink.regrid import blocks, compass
from gridlink.regrid.blocks import Buffer, Column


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

    def apply(self, piece: list[Column]) -> Column:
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

    bearing: int | Formula
    turn: float
    number: int

    def apply(self, piece: list[Column]) -> Column:
        values, counts = _made(self.bearing, piece)
        own = compass.components(values, self.turn)[self.number]
        return Column(own if counts is None else np.where(counts, own, 0), counts)


Derivation = tuple[int | Formula | Component, ...]
"""The planes of a new piece: each is one of the old piece's, or is worked out from those."""


def derive(derivation: Derivation, piece: Buffer) -> Buffer:
    old = blocks.columns(piece)
    return blocks.assemble([_made(each, old) for each in derivation], steps=1, mask_width=1)


def _made(plane: int | Formula | Component, piece: list[Column]) -> Column:
    return piece[plane] if isinstance(plane, int) else plane.apply(piece)
