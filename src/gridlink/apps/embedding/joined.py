"""A link whose puts and gets use a C or Fortran model's own arrays."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink import Link
from gridlink.apps.embedding.views import shaped
from gridlink.config.spec import FieldSpec
from gridlink.errors import UsageError
from gridlink.plan.pieces import field_shape

Field = tuple[str, bytes | None, bytes | None, bytes | None, float | None]
"""gridlink_field: name, values, valid, fraction, fill."""
Arrays = dict[str, NDArray[Any]]

_IN_PLACE_FROM = 1 << 16
"""Bytes in a field. A smaller one is quicker copied out of the frame than handed to get(out=)."""


@dataclass
class _Bundle:
    """The arrays of one call, by field. A model passes the same at every step, so this is kept."""

    given: list[Field]
    values: Arrays = field(default_factory=dict)
    valid: Arrays = field(default_factory=dict)
    fractions: Arrays = field(default_factory=dict)
    fills: dict[str, float] = field(default_factory=dict)
    in_place: Arrays = field(default_factory=dict)
    copied: Arrays = field(default_factory=dict)


class Joined:
    """gridlink_link"""

    def __init__(self, link: Link, fortran: bool) -> None:
        self.link = link
        self._fortran = fortran
        self._bundles: dict[str, _Bundle] = {}

    def put(self, output: str, t: int, fields: list[Field]) -> None:
        bundle = self._bundle("put", output, t, fields)
        arrays = bundle.values.copy()
        for name, valid in bundle.valid.items():
            arrays[name] = np.ma.MaskedArray(arrays[name], valid == 0)
        self.link.put(output, t, arrays)

    def get(self, input: str, t: int, fields: list[Field], timeout: float | None) -> None:
        bundle = self._bundle("get", input, t, fields)
        frame = self.link.get(input, t, timeout, bundle.in_place or None)
        for name, values in bundle.copied.items():
            values[...] = frame[name]  # its data, which is NaN where it is missing
        for name, fill in bundle.fills.items():
            np.copyto(bundle.values[name], fill, where=np.ma.getmask(frame[name]))
        for name, valid in bundle.valid.items():
            valid[...] = ~np.ma.getmask(frame[name])
        for name, fraction in bundle.fractions.items():
            fraction[...] = frame.fraction(name)

    def _bundle(self, call: str, name: str, t: int, fields: list[Field]) -> _Bundle:
        """Everything is checked first, so that a mistake uses up no step."""
        bundle = self._bundles.get(name)
        if bundle is None or bundle.given != fields:
            try:
                bundle = self._bundles[name] = self._checked(name, fields)
            except UsageError as error:
                who = f"{self.link.component} rank {self.link.rank}"
                raise UsageError(f'{who}: {call}("{name}", t={t}): {error}') from None
        return bundle

    def _checked(self, stream: str, fields: list[Field]) -> _Bundle:
        bundle = _Bundle(fields)
        if output := self.link.spec.outputs.get(stream):
            grid, specs = output.grid, output.fields
        elif coupling := self.link.couplings.get(stream):
            grid, reads = coupling.input.grid, coupling.input.fields
            specs = {name: coupling.output.fields[read.source] for name, read in reads.items()}
        else:
            return bundle  # the link has the message for this
        for given in fields:
            if given[0] not in specs:
                raise UsageError(f'there is no field "{given[0]}". There are: {", ".join(specs)}.')
            self._add(bundle, given, specs[given[0]], self.link.cell_shapes[grid])
        return bundle

    def _add(self, bundle: _Bundle, given: Field, spec: FieldSpec, cells: tuple[int, ...]) -> None:
        name, described, valid, fraction, fill = given
        what, shape = f'field "{name}"', field_shape(spec, cells)
        if name in bundle.values:
            raise UsageError(f"{what} is given twice.")
        values = bundle.values[name] = shaped(described, what, shape, self._fortran)
        fits = values.dtype == spec.dtype and values.nbytes >= _IN_PLACE_FROM
        (bundle.in_place if fits else bundle.copied)[name] = values
        if valid:
            bundle.valid[name] = shaped(valid, f"valid of {what}", shape, self._fortran)
        if fraction:
            bundle.fractions[name] = shaped(fraction, f"fraction of {what}", shape, self._fortran)
        if fill is not None:
            bundle.fills[name] = fill
        if values.dtype.kind != "f" or bundle.fractions.get(name, values).dtype.kind != "f":
            raise UsageError(f"the values and fraction of {what} must be float or double.")
