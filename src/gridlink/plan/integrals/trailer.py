"""What follows the blocks of a bundle, if its input has `conserve`: the shard's exact integrals.

It is a table of float64, with the `_FIGURES` of each conserved plane side by side. A figure is the
exact sum of its column. So the trailers of several shards, end to end, are a trailer too.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Floats, Ints
from gridlink.plan.field_groups import FieldGroup, field_groups
from gridlink.plan.schedule import Columns
from gridlink.regrid import blocks, fixup
from gridlink.regrid.blocks import BYTE, Buffer

_FIGURES = 8


class Integrals(NamedTuple):
    """Of one plane, over all target cells and the puts of a window."""

    wanted: Sequence[float]
    """By the conservative map, as `fixup.integrals`."""
    found: Sequence[float]
    """By the field's own."""
    area: float
    """That is valid."""
    is_linear: bool
    """Whether `found` is true. Negative weights are dropped beside a source that counts less."""


def capacity(coupling: Coupling) -> int:
    planes = sum(len(each.widths) for each in field_groups(coupling) if each.conserved)
    return 8 * _FIGURES * fixup.MOST_TERMS * planes


def read(trailers: Sequence[Buffer], planes: int) -> Iterator[Integrals]:
    table = np.concatenate(trailers).view(np.float64).reshape(-1, planes, _FIGURES)
    for columns in table.transpose(1, 2, 0).tolist():
        *sums, area, cells, counts, squares = map(fixup.total, columns)
        alike = cells * squares <= counts * counts * (1 + 2**-50)
        yield Integrals(sums[:2], sums[2:], area, alike)


class Integrator:
    """Makes a producer shard's trailers."""

    def __init__(self, coupling: Coupling, columns: Sequence[Columns]) -> None:
        """`columns` are whole, and for each conserved field group."""
        groups = [each for each in field_groups(coupling) if each.conserved]
        self._groups = [_Group(*each) for each in zip(groups, columns, strict=True)]

    def trailer(self, pieces: Mapping[int, Buffer]) -> Buffer:
        sums = [np.frombuffer(each) for group in self._groups for each in group.sums(pieces)]
        table = np.zeros((max(map(len, sums)), len(sums)))
        for column, terms in zip(table.T, sums, strict=True):
            column[: len(terms)] = terms
        return table.ravel().view(BYTE)


class _Group:
    def __init__(self, field_group: FieldGroup, columns: Columns) -> None:
        self._field_group = field_group
        high, middle, low = columns.digits.transpose(1, 0, 2)
        weights = high + (middle + low)
        used = weights.any(axis=0) | columns.signed
        self._wanted, self._found = (each[used] for each in weights)
        self._signed, cells = columns.signed[used], columns.cells[used]
        ranks, firsts = np.unique(cells >> 32, return_index=True)
        rows = np.split(cells & 0xFFFFFFFF, firsts)[1:]
        self._rows = dict(zip(ranks.tolist(), map(_as_slice, rows), strict=True))
        self._if_valid = self._validity(np.full(len(cells), float(field_group.arithmetic.steps)))

    @np.errstate(all="ignore")
    def sums(self, pieces: Mapping[int, Buffer]) -> list[fixup.ExactSum]:
        group, found = self._field_group, list[fixup.ExactSum]()
        prepare = group.preparation.apply if group.preparation else np.asarray
        read = [(blocks.columns(prepare(pieces[rank])), rows) for rank, rows in self._rows.items()]
        for pick in group.packing[: len(group.widths)]:
            own = [(*planes[pick.source], rows) for planes, rows in read]
            values = np.concatenate([np.zeros(0), *(plane[rows] for plane, _, rows in own)])
            found += fixup.by_sign(values * self._wanted) + fixup.by_sign(values * self._found)
            if all(counts is None for _, counts, _ in own):
                found += self._if_valid
                continue
            steps = group.arithmetic.steps
            valid = [(np.full(len(x), steps) if n is None else n)[rows] for x, n, rows in own]
            found += self._validity(np.concatenate(valid, dtype=np.float64))
        return found

    def _validity(self, counts: Floats) -> list[fixup.ExactSum]:
        """The last three tell whether the counts of the signed cells have any variance."""
        signed = counts[self._signed]
        terms = counts * self._found, np.ones(len(signed)), signed, signed * signed
        return [*map(fixup.exact_sum, terms)]


def _as_slice(rows: Ints) -> Ints | slice:
    return slice(rows[0], rows[-1] + 1) if rows[-1] - rows[0] < len(rows) else rows
