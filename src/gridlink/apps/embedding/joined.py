"""A link whose puts and gets use a C or Fortran model's own arrays."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import combinations, product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink import Frame, Link, Receipt
from gridlink.apps.embedding import receipts
from gridlink.apps.embedding.views import set_truths, shaped, view
from gridlink.errors import UsageError
from gridlink.geometry import Floats
from gridlink.spec import FieldSpec, field_shape

Field = tuple[str, bytes | None, bytes | None, bytes | None, float | None]
"""gridlink_field: name, values, valid, fraction, fill."""
Arrays = dict[str, NDArray[Any]]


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
    masked: Arrays = field(default_factory=dict)
    """For a put: the values of those with `valid`, under a mask that is written each time."""
    shared: list[tuple[str, str, str]] = field(default_factory=list)
    """For a get: "valid" or "fraction", and two fields that give the same memory for it."""


class _Read(NamedTuple):
    """What can be asked of a frame after the get. Keeping the frame would keep its memory."""

    window: tuple[int, int]
    repeated: bool
    budgets: Mapping[str, Any]
    parts: Mapping[str, Callable[[str], Floats]]


def _missing(frame: Frame, bundle: _Bundle, name: str) -> NDArray[Any]:
    """A field's mask. It is all missing, if the frame begins before the edit that added it."""
    if name in frame._fields:
        return np.asarray(vars(frame._fields[name])["_mask"])
    return np.ones(bundle.values[name].shape, bool)


def _validity(frame: Frame, bundle: _Bundle, name: str, what: str) -> NDArray[Any]:
    """A field's `valid` or its `fraction`."""
    if what == "valid" or name not in frame:
        return ~_missing(frame, bundle, name)
    return frame.fraction(name)


def _refuse_unequal(bundle: _Bundle, frame: Frame) -> Frame:
    for what, *names in bundle.shared:
        one, other = (_validity(frame, bundle, name, what) for name in names)
        if not np.array_equal(one, other):
            raise UsageError(
                f'fields "{names[0]}" and "{names[1]}" differ in `{what}`, but share one array '
                "for it. Give each its own."
            )
    return frame


def _sharing(arrays: Arrays) -> list[tuple[str, str]]:
    return [(a, b) for a, b in combinations(arrays, 2) if np.shares_memory(arrays[a], arrays[b])]


def _refuse_mixed_uses(bundle: _Bundle) -> None:
    uses = {"values": bundle.values, "valid": bundle.valid, "fraction": bundle.fractions}
    for one, other in combinations(uses, 2):
        for a, b in product(uses[one], uses[other]):
            if np.shares_memory(uses[one][a], uses[other][b]):
                raise UsageError(
                    f'`{one}` of field "{a}" and `{other}` of field "{b}" share memory. Give each '
                    "its own array."
                )


class Joined:
    """gridlink_link"""

    def __init__(self, link: Link, truth: int) -> None:
        self.link = link
        self._truth = truth
        self._bundles: dict[str, _Bundle] = {}
        self._receipts: dict[str | None, int] = {}
        """Of each output's last put, and under None of the last checkpoint, if it did not wait."""
        self._last: dict[str, tuple[Any, ...]] = {}
        """By input, the parts of a `_Read`."""

    def put(self, output: str, t: int, fields: list[Field], wait: bool) -> int:
        """Returns the number of a receipt, unless it waits."""
        bundle = self._bundle("put", output, t, fields)
        for name, valid in bundle.valid.items():
            if name not in bundle.masked:
                mask = np.zeros(valid.shape, bool)
                bundle.masked[name] = np.ma.MaskedArray(bundle.values[name], mask)
            np.logical_not(valid, out=vars(bundle.masked[name])["_mask"])
        arrays = bundle.values | bundle.masked
        receipt = None
        if wait:
            self.link.put(output, t, arrays)
        else:
            receipt = self.link.put(output, t, arrays, wait=False)
        return self._numbered(output, receipt)

    def begin_checkpoint(self, t: int) -> int:
        return self._numbered(None, self.link.checkpoint(t, wait=False))

    def _numbered(self, output: str | None, receipt: Receipt | None) -> int:
        if earlier := self._receipts.pop(output, 0):
            receipts.forget_if_saved(earlier)
        if receipt:
            self._receipts[output] = receipts.issue(receipt)
        return self._receipts.get(output, 0)

    def get(self, input: str, t: int, fields: list[Field], timeout: float | None) -> None:
        bundle = self._bundle("get", input, t, fields)
        out = bundle.in_place or None
        # Any `deliver` spares the frame a copy of its own, and a built-in one runs no Python.
        has_more = bundle.copied or bundle.fills or bundle.valid or bundle.fractions
        deliver = partial(self._deliver, bundle) if has_more else id
        if bundle.shared:
            keep = partial(_refuse_unequal, bundle)
            frame = self.link.get(input, t, timeout, out, keep=keep, deliver=deliver)
        else:
            frame = self.link.get(input, t, timeout, out, deliver=deliver)
        # This calls nothing, so no handler can raise now that the read is made.
        self._last[input] = frame.window, frame.repeated, frame._budgets or {}, frame._parts or {}

    def _deliver(self, bundle: _Bundle, frame: Frame) -> None:
        for name, values in bundle.copied.items():
            values[...] = frame._fields.get(name, np.nan)  # Missing cells hold NaN.
        for name, fill in bundle.fills.items():
            np.copyto(bundle.values[name], fill, where=_missing(frame, bundle, name))
        for name, valid in bundle.valid.items():
            set_truths(valid, _validity(frame, bundle, name, "valid"), self._truth)
        for name, fraction in bundle.fractions.items():
            fraction[...] = _validity(frame, bundle, name, "fraction")

    def window(self, input: str) -> tuple[int, int]:
        return self._last_read("window", input).window

    def repeated(self, input: str) -> bool:
        return self._last_read("repeated", input).repeated

    def has_sources(self, input: str) -> bool:
        if (found := self.link.has_sources(input)) is None:
            raise self._mistake(f'has_sources("{input}")', "a get of this input has to come first.")
        return found

    def budget(self, input: str, name: str, sent: bytes | None, received: bytes | None) -> None:
        call, budgets = f'budget("{input}", "{name}")', self._last_read("budget", input).budgets
        if name not in budgets:
            raise self._mistake(
                call,
                "there is no such budget. That needs budget = true on the input, and a "
                "conservative field of it that is not a component of a vector.",
            )
        levels = np.size(budgets[name].sent)
        for array, integrals in zip((sent, received), budgets[name], strict=True):
            into = view(array, "a budget")
            if into is None or into.size != levels or into.dtype.kind != "f":
                raise self._mistake(call, f"sent and received must each hold {levels} reals.")
            into[...] = np.reshape(integrals, into.shape)

    def part_fraction(self, input: str, name: str, part: str, into: bytes | None) -> None:
        call, read = f'part_fraction("{input}", "{name}")', self._last_read("part_fraction", input)
        if part not in read.parts or name not in self.link.couplings[input].input.fields:
            parts = f"Its parts are: {', '.join(read.parts) or 'none'}."
            raise self._mistake(call, f'the last get had no such field in a part "{part}". {parts}')
        self._give(call, read.parts[part](name), into)

    def coverage(self, input: str, part: str, into: bytes | None) -> None:
        self._give(f'coverage("{input}")', self.link.coverage(input, part or None), into)

    def levels(self, input: str, name: str, into: bytes | None) -> None:
        call, coupling = f'levels("{input}", "{name}")', self.link.couplings.get(input)
        spec = coupling.fields.get(name) if coupling else None
        if spec is None or not spec.coordinate:
            raise self._mistake(call, "no input has such a field, with values for its levels.")
        self._give(call, np.array(spec.coordinate.values), into)

    def _give(self, call: str, values: Floats, into: bytes | None) -> None:
        array = view(into, "the result")
        if array is None or array.shape != values.shape or array.dtype.kind != "f":
            raise self._mistake(call, f"the result must be reals of shape {values.shape}.")
        array[...] = values

    def close(self) -> None:
        self.link.close()
        while self._receipts:
            receipts.forget_if_saved(self._receipts.popitem()[1])

    def _last_read(self, call: str, input: str) -> _Read:
        if input not in self._last:
            raise self._mistake(f'{call}("{input}")', "a get of this input has to come first.")
        return _Read(*self._last[input])

    def _mistake(self, call: str, what: object) -> UsageError:
        return UsageError(f"{self.link.component} rank {self.link.rank}: {call}: {what}")

    def _bundle(self, call: str, name: str, t: int, fields: list[Field]) -> _Bundle:
        """Everything is checked first, so that a mistake uses up no step."""
        bundle = self._bundles.get(name)
        if bundle is None or bundle.given != fields:
            try:
                bundle = self._bundles[name] = self._checked(name, fields)
            except UsageError as error:
                raise self._mistake(f'{call}("{name}", t={t})', error) from None
        return bundle

    def _checked(self, stream: str, fields: list[Field]) -> _Bundle:
        bundle = _Bundle(fields)
        if output := self.link.outputs.get(stream):
            grid, specs = output.grid, output.fields
        elif coupling := self.link.couplings.get(stream):
            grid, specs = coupling.input.grid, coupling.fields
        else:
            return bundle  # the link has the message for this
        for given in fields:
            if given[0] not in specs:
                raise UsageError(f'there is no field "{given[0]}". There are: {", ".join(specs)}.')
            self._add(bundle, given, specs[given[0]], self.link.cell_shapes[grid])
        if not output:
            for one, other in _sharing(bundle.values):
                raise UsageError(
                    f'fields "{one}" and "{other}" share memory. Leave out one that is not wanted.'
                )
            _refuse_mixed_uses(bundle)
            for what, arrays in (("valid", bundle.valid), ("fraction", bundle.fractions)):
                bundle.shared += [(what, *names) for names in _sharing(arrays)]
        return bundle

    def _add(self, bundle: _Bundle, given: Field, spec: FieldSpec, cells: tuple[int, ...]) -> None:
        name, described, valid, fraction, fill = given
        what, shape = f'field "{name}"', field_shape(spec, cells)
        if name in bundle.values:
            raise UsageError(f"{what} is given twice.")
        values = bundle.values[name] = shaped(described, what, shape)
        (bundle.in_place if values.dtype == spec.dtype else bundle.copied)[name] = values
        if valid:
            bundle.valid[name] = shaped(valid, f"valid of {what}", shape)
        if fraction:
            bundle.fractions[name] = shaped(fraction, f"fraction of {what}", shape)
        if fill is not None:
            bundle.fills[name] = fill
        if values.dtype.kind != "f" or bundle.fractions.get(name, values).dtype.kind != "f":
            raise UsageError(f"the values and fraction of {what} must be float or double.")
