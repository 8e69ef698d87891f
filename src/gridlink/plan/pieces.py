"""Pieces: one rank's owned, unmasked cells of one step, and their totals over a window."""

from collections.abc import Collection, Mapping, Sequence
from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec, OutputSpec
from gridlink.errors import UsageError
from gridlink.plan.field_groups import piece_order, planes_of, totals, width_of
from gridlink.plan.ranges import Ranges
from gridlink.plan.registration import Registration
from gridlink.regrid import _apply, blocks
from gridlink.regrid.blocks import Buffer, masks_of
from gridlink.regrid.derivation import derive
from gridlink.regrid.preparation import fold_planes, valid_together
from gridlink.regrid.sparse_operator import Arithmetic, Pick, SparseOperator
from gridlink.util.wording import suggestion


def field_shape(field: FieldSpec, cells: tuple[int, ...]) -> tuple[int, ...]:
    return *field.axes, *cells


def plane_widths(output: OutputSpec) -> list[int]:
    fields = (output.fields[name] for name in piece_order(output))
    return [width_of(field) for field in fields for _ in range(planes_of(field))]


def piece_size(output: OutputSpec, registration: Registration) -> int:
    """With every cell valid."""
    return blocks.size_of(plane_widths(output), len(registration.grids[output.grid].piece_places))


class PieceWriter:
    """Turns a put's arrays into a piece. The same valid values always give the same bytes."""

    def __init__(self, output: OutputSpec, registration: Registration) -> None:
        share = registration.grids[output.grid]
        widths = plane_widths(output)
        self.capacity = blocks.size_of(widths, len(share.piece_places), mask_width=1)
        self._cells = share.places.shape
        self._names = piece_order(output)
        self._specs = [output.fields[name] for name in self._names]
        self._values_of = itemgetter(*self._names, self._names[0])  # Always a tuple.
        self._program = SparseOperator.moving(np.flatnonzero(share.owned)).compile(
            [share.places.size], [Pick(k, w, w) for k, w in enumerate(widths)], Arithmetic()
        )
        checked = any(spec.valid for spec in self._specs)
        self._ranges = Ranges(output, share) if checked else None
        shapes = []
        for spec in self._specs:
            shape = field_shape(spec, self._cells)
            shapes += [planes_of(spec), len(shape), *shape]
        packed = np.array(shapes, np.int64).tobytes()
        self._form = np.ma.MaskedArray, np.ma.nomask, packed, share.owned.tobytes()

    @property
    def arguments(self) -> tuple[tuple[str, ...], object, tuple[Any, ...]]:
        """For a caller of `_apply.write`: the fields' names, the program, and their form."""
        return tuple(self._names), self._program, self._form

    @property
    def checks_ranges(self) -> bool:
        return self._ranges is not None

    def write(
        self, fields: Mapping[str, ArrayLike], out: Buffer, orders: list[tuple[Any, ...]]
    ) -> tuple[int, bytes, list[int]]:
        """Gives the piece's size and digest, and the size of the rows that each order has made.

        An order is memory, and the programs whose blocks are to lie end to end in it.
        """
        try:
            *arrays, _ = self._values_of(fields)
        except (KeyError, TypeError, IndexError):
            if isinstance(fields, Mapping) and set(fields) == set(self._names):
                raise  # A lazy mapping's own, or a signal handler's.
            raise self._wrong_names(fields) from None
        if len(fields) != len(arrays):
            raise self._wrong_names(fields)
        written = _apply.write(self._program, arrays, out, orders, *self._form)
        if type(written) is int:
            for k in range(written, len(self._names)):
                arrays[k] = self._convert(self._names[k], self._specs[k], arrays[k])
            written = _apply.write(self._program, arrays, out, orders, *self._form)
        assert type(written) is tuple
        if self._ranges is not None:
            self._ranges.check(out[: written[0]])
        return written

    def _convert(self, name: str, spec: FieldSpec, given: ArrayLike) -> NDArray[Any]:
        """The field as a contiguous array of the output's dtype, as the kernel needs it."""
        try:
            array = (
                np.ma.asanyarray(given) if isinstance(given, list | tuple) else np.asanyarray(given)
            )
        except ValueError as error:
            raise UsageError(f'field "{name}" is not an array: {error}') from None
        if array.dtype.kind not in "fiub":
            raise UsageError(f'field "{name}" holds {array.dtype}, but must hold real numbers.')
        if array.shape != field_shape(spec, self._cells):
            raise UsageError(self._wrong_shape(name, spec, array.shape))
        with np.errstate(all="ignore"):  # Invalid cells may hold anything.
            values = np.require(array, spec.dtype, ["C", "A", "E"])
        mask = np.ma.getmask(array)
        if mask is np.ma.nomask:
            return values
        return np.ma.MaskedArray(values, np.ascontiguousarray(mask))

    def _wrong_shape(self, name: str, spec: FieldSpec, shape: tuple[int, ...]) -> str:
        wanted = field_shape(spec, self._cells)
        levels = f", so with {spec.levels} levels it must have {wanted}" if spec.levels else ""
        remedy = "Transpose" if sorted(shape) == sorted(wanted) else "Change"
        return (
            f'field "{name}" has shape {shape}, but this rank joined with cells of shape '
            f"{self._cells}{levels}. {remedy} the field, or the cells given to join()."
        )

    def _wrong_names(self, fields: object) -> UsageError:
        listed = ", ".join(f'"{name}"' for name in self._names)
        if not isinstance(fields, Mapping):
            kind = type(fields).__name__
            return UsageError(f"the fields must be a mapping from {listed} to arrays, not {kind}.")
        for name in fields:
            if name not in self._names:
                hint = suggestion(str(name), self._names)
                return UsageError(f'this output has no field "{name}". {hint}')
        missing = next(name for name in self._names if name not in fields)
        return UsageError(f'field "{missing}" is missing. A put takes all of {listed}.')


def fold(
    coupling: Coupling,
    total: Buffer | None,
    pieces: Sequence[Buffer],
    apart: Collection[str] = (),
    steps: Sequence[int] = (),
) -> Buffer:
    """A new total that also holds these pieces, which come next in one rank's window.

    The vectors that are `apart` were two scalars when the window began, and end it so. Each
    piece counts for so many `steps`, or else for one.
    """
    if not pieces and total is not None:
        return total.copy()
    planes = totals(coupling)
    total = total if total is None else planes.components.added_to(total)
    if planes.derivation:
        pieces = [derive(planes.derivation, piece) for piece in pieces]
    vectors = [each for each in planes.vectors if not apart or planes.pair(*each) not in apart]
    vectors = vectors if total is None else _begun_together(vectors, total)
    sources, pieces = valid_together(planes.sources, vectors, pieces)
    if steps:
        pieces = [piece for piece, count in zip(pieces, steps, strict=True) for _ in range(count)]
    return fold_planes(sources, coupling.input.reduce, total, pieces)


def _begun_together(vectors: Sequence[tuple[int, int]], total: Buffer) -> list[tuple[int, int]]:
    """An old run has no note of a gain, so only the total can show that they began apart.

    Planes of a total share a mask only if they did at every put. Equal counts do not show that.
    """
    masks = masks_of(total) if vectors else ()
    return [(x, y) for x, y in vectors if masks[x] == masks[y]]
