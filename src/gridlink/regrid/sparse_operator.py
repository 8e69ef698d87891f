"""How the rows of one block are made from the rows of others: the input of the C kernel."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from gridlink.grids.arrays import Bools, Floats, Ints, starts_of
from gridlink.regrid import _apply
from gridlink.regrid.float_mode import in_standard_mode

Index = NDArray[np.int32]
Program = object
"""A compiled operator, which only the kernel can look into."""


class Arithmetic(NamedTuple):
    """What a sum is divided by. With none of the flags: the valid part of its cell and window."""

    steps: int = 1
    by_cell: bool = False
    total: bool = False
    extreme: bool = False
    bounded: bool = True
    """Whether round-off may not take a mean past all its terms. `by_cell` gives no mean."""
    weighted: bool = False
    """Whether each source has been multiplied by its `weight_by` field, which is its count."""

    def of_plan(self, unbounded: bool) -> "Arithmetic":
        """For a plan that may serve the reads of an earlier release, which had no such bound."""
        return self._replace(bounded=not unbounded)

    @property
    def rows_of_a_total(self) -> int:
        """A running total that is bounded is followed by its least and its greatest term."""
        return 3 if self.bounded and not self.by_cell else 1


class Pick(NamedTuple):
    """One plane of the result: the plane it comes from, and the bytes of a value in each."""

    source: int
    width_in: int
    width_out: int


class SparseOperator(Struct, frozen=True, eq=False):
    """Row i is made of the entries from starts[i] to starts[i + 1]; with none, it is missing."""

    starts: Index
    sources: Index
    """Rows of the source blocks, laid end to end."""
    weights: Floats
    moved: Bools
    """For each row: is it its one source as it stands, rather than a weighted sum?"""

    def __post_init__(self) -> None:
        """`starts` may come off the wire, and says how much memory the next step takes."""
        starts = self.starts
        if starts.shape != (len(self.moved) + 1,) or starts[0] or starts[-1] != len(self.sources):
            raise ValueError("an operator's arrays do not match")
        if (starts[1:] < starts[:-1]).any():
            raise ValueError("an operator has a row of negative length")

    @classmethod
    def moving(cls, sources: ArrayLike) -> "SparseOperator":
        index = np.asarray(sources, np.int32)
        count = len(index)
        return cls(
            np.arange(count + 1, dtype=np.int32), index, np.ones(count), np.ones(count, bool)
        )

    @classmethod
    def chained(cls, operators: Sequence["SparseOperator"]) -> "SparseOperator":
        starts = starts_of(np.concatenate([np.diff(operator.starts) for operator in operators]))
        return cls(
            starts.astype(np.int32),
            np.concatenate([operator.sources for operator in operators]),
            np.concatenate([operator.weights for operator in operators]),
            np.concatenate([operator.moved for operator in operators]),
        )

    def __len__(self) -> int:
        return len(self.moved)

    def entries(self, rows: NDArray[Any]) -> NDArray[Any]:
        """The entries of these rows, in order."""
        return self._starts_and_entries(rows)[1]

    def take(self, rows: NDArray[Any]) -> "SparseOperator":
        starts, entries = self._starts_and_entries(rows)
        return SparseOperator(
            starts.astype(np.int32), self.sources[entries], self.weights[entries], self.moved[rows]
        )

    def _starts_and_entries(self, rows: NDArray[Any]) -> tuple[Ints, Ints]:
        first = self.starts[rows]
        starts = starts_of(counts := self.starts[rows + 1] - first)
        entries = (first - starts[:-1]).repeat(counts)
        entries += np.arange(len(entries))
        return starts, entries

    def reading(self, sources: NDArray[Any]) -> "SparseOperator":
        return SparseOperator(self.starts, sources.astype(np.int32), self.weights, self.moved)

    def followed_by(self, other: "SparseOperator") -> "SparseOperator":
        return SparseOperator.chained([self, other])

    @in_standard_mode
    def compile(
        self,
        sizes: Sequence[int],
        picks: Sequence[Pick],
        arithmetic: Arithmetic,
        unfinished: Bools | None = None,
        begun: Floats | None = None,
    ) -> Program:
        """A checked program that reads blocks with `sizes` rows.

        An `unfinished` row is left as a running total. A sum goes on from one, its first source,
        where `begun` is not NaN but that total's count when all its terms are valid. Both sides
        must have `Arithmetic.rows_of_a_total` rows for it, of which the operator fills the first.
        """
        counts = np.diff(self.starts)
        summed = ~self.moved & (counts > 0)
        in_sums = np.repeat(summed, counts)
        return _apply.compile(
            np.array(sizes, np.int32),
            np.array(picks, np.int32),
            np.flatnonzero(self.moved).astype(np.int32),
            self.sources[~in_sums],
            np.flatnonzero(summed).astype(np.int32),
            starts_of(counts[summed]).astype(np.int32),
            self.sources[in_sums],
            self.weights[in_sums],
            np.array([] if unfinished is None else unfinished[summed], bool),
            np.array([] if begun is None else begun[summed], np.float64),
            len(self),
            *arithmetic,
        )
