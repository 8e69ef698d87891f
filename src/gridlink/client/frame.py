"""What a get returns."""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any, NamedTuple

from gridlink.client.frame_axes import FrameAxes
from gridlink.client.frame_pool import Field as Field
from gridlink.config.spec import FieldSpec, Levels
from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats

if TYPE_CHECKING:
    import xarray

Out = Mapping[str, Any]
"""The caller's own arrays, for a get to fill: for each field an array, or `(values, mask)`."""


class Budget(NamedTuple):
    """Integrals of a field over area in steradians. Add each over all the consumer's ranks."""

    sent: float | Floats
    """Over the producer's valid cells. Rank 0 has all of it."""
    received: float | Floats
    """Over the cells that this rank owns."""


class Frame(Mapping[str, Field]):
    """One read: a masked array for each field. Missing cells hold NaN under their mask."""

    repeated = False
    """Whether an earlier process of this rank may have got this read too."""
    _counted: Mapping[str, Callable[[], Floats]] = {}
    """For each field with a budget, the share of each cell that counted in it."""
    _tile: Callable[[], FrameAxes] | None = None
    """Where the rank's cells lie. The link says so, as it hands the frame over."""
    _renamed: Mapping[str, str] = {}
    """Likewise the standard names of its vectors' components."""

    def __init__(
        self,
        time: int,
        window: tuple[int, int],
        fields: dict[str, Field],
        fraction: Callable[[str], Floats],
        budgets: Mapping[str, Budget] | None = None,
        specs: Mapping[str, FieldSpec] | None = None,
        parts: Mapping[str, Callable[[str], Floats]] | None = None,
    ) -> None:
        self.time = time
        self.window = window
        """The first and last producer time in this read."""
        self._fields, self._fraction = fields, fraction
        self._budgets, self._specs, self._parts = budgets, specs, parts

    def __getitem__(self, name: str) -> Field:
        try:
            return self._fields[name]
        except KeyError:
            raise KeyError(f"this frame has no field {name!r}, only {list(self)}") from None

    def __contains__(self, name: object) -> bool:
        return name in self._fields

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __repr__(self) -> str:
        return f"<Frame at t={self.time}, window {self.window}: {', '.join(self)}>"

    def __reduce__(self) -> tuple[Any, ...]:
        def kept(part: str | None) -> Callable[[str], Floats]:
            return partial(copy_of, {name: self.fraction(name, part) for name in self})

        rest = kept(None), self._budgets, self._specs, {p: kept(p) for p in self._parts or ()}
        labels = {
            "_tile": self._tile and partial(FrameAxes, *self._tile()),
            "_renamed": self._renamed,
        }
        state = {**labels, "repeated": self.repeated}
        return Frame, (self.time, self.window, dict(self), *rest), state

    def fraction(self, name: str, part: str | None = None) -> Floats:
        """The valid share of each cell's area and window; 0 where the cell is missing.

        With `part`, the share that one part of a merged input gives.
        """
        if name not in self._fields:
            self[name]
        if part is None:
            return self._fraction(name)
        if not self._parts:
            raise UsageError("only a read of a merged input has parts, and not one from `initial`.")
        if part not in self._parts:
            raise UsageError(f'there is no part "{part}". There are: {", ".join(self._parts)}.')
        return self._parts[part](name)

    def levels(self, name: str) -> Levels | None:
        """The `values`, `units` and `positive` of a field's levels, if the run file gives them."""
        self[name]
        return (self._specs[name].coordinate or None) if self._specs else None

    def budget(self, name: str) -> Budget:
        """This rank's share of the integrals sent and received; for levels, one for each."""
        self[name]
        if not self._budgets or name not in self._budgets:
            raise UsageError(
                f'field "{name}" has no budget. That needs budget = true on the input, and a '
                "conservative field that is not a component of a vector."
            )
        return self._budgets[name]

    def to_xarray(self) -> "xarray.Dataset":
        from gridlink.client.dataset import to_dataset

        axes = self._tile() if self._tile else FrameAxes()
        dataset = to_dataset(self, self.time, self.fraction, self._specs, axes, self._renamed)
        return dataset.assign_attrs(window=list(self.window))


Keep = Callable[[Frame], Frame]
Deliver = Callable[[Frame], object]


def unchanged(frame: Frame) -> Frame:
    return frame


def copy_of(fractions: Mapping[str, Floats], name: str) -> Floats:
    """For a frame whose fractions are made already. The model may change what it gets."""
    return fractions[name].copy()
