"""The arithmetic of a merge, on one rank's finished frames. Each cell is merged by itself.

Fields that have the same fractions in every part share one blend, and neighbours among them are
summed together. While no part has an invalid cell or a weight, the blends are kept.
"""

from collections.abc import Callable, Sequence
from functools import partial, reduce
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.client.assembler import FieldGroupAssembler, Masks
from gridlink.client.frame import Frame
from gridlink.client.stacks import StackedPool, arithmetic
from gridlink.client.unit_conversion import ConvertingAssembler
from gridlink.config.coupling import Coupling, MergedCoupling
from gridlink.grids.arrays import Bools, Floats
from gridlink.plan.registration import LocalCells, Registration
from gridlink.plan.schedule import RankSchedule

_TIE = 1e-9
"""Degrees by which two parts' nearest sources may differ, and be equally near."""
_IN_CACHE = 1 << 14
"""The most values that are summed together."""


class _PartGroup(FieldGroupAssembler):
    masks: Masks = None

    def fill(self, *arguments: Any) -> Masks:
        self.masks = super().fill(*arguments)
        return self.masks


class PartAssembler(ConvertingAssembler):
    """It can tell the merger more of its last frame than the frame itself does."""

    _field_groups: Sequence[_PartGroup]
    _field_group_type = _PartGroup

    def __init__(
        self, coupling: Coupling, schedule: RankSchedule, registration: Registration
    ) -> None:
        super().__init__(coupling, schedule, registration)
        self._plain = None
        self.places = {name: (pool, *at) for pool in self.pools for name, at in pool.places.items()}
        self.covers = {
            name: schedule.part.finishes[k].cover.reshape(self._cells)
            for name, k in self._field_group_of.items()
        }
        """As `plan.weighting.Weighting` has them."""

    def is_all_valid(self) -> bool:
        return all(field_group.masks is None for field_group in self._field_groups)

    def fractions(self) -> dict[str, Floats]:
        """Fields that are valid alike get the same array."""
        found, known = {}, dict[tuple[int, int, bytes], Floats]()
        for k, field_group in enumerate(self._field_groups):
            for name, kind in field_group.kinds(field_group.masks).items():
                if (key := (k, self._specs[name].levels, kind)) not in known:
                    known[key] = field_group.fraction(field_group.masks, name)
                found[name] = known[key]
        return found


class _Blend(NamedTuple):
    terms: list[tuple[int, Floats, Bools | bool]]
    """Each part that counts anywhere, what its values are multiplied by, and where it counts."""
    divisor: Floats
    """NaN where the cell is missing."""
    missing: Bools
    numbered: Bools | None
    """The cells that take the number of `fill`."""
    fraction: Floats
    shares: list[Floats]


class _Batch(NamedTuple):
    """Fields that have one blend, and are neighbours in the result and in every part."""

    names: list[str]
    blend: _Blend


class Merger:
    def __init__(
        self, coupling: MergedCoupling, share: LocalCells, parts: Sequence[PartAssembler]
    ) -> None:
        self._coupling, self._specs, self._parts = coupling, coupling.fields, parts
        self._exists = share.cells.mask[share.places]
        self._order = order = list(parts[0].places)
        self._pool = StackedPool(
            {n: self._specs[n] for n in order}, share.places.shape, self._specs
        )
        self._places = {
            name: [(self._pool, *self._pool.places[name]), *(part.places[name] for part in parts)]
            for name in order
        }
        self._runs = {
            name: [(id(pool), stack, row - k) for pool, stack, row in self._places[name]]
            for k, name in enumerate(order)
        }
        """Equal for fields that are neighbours everywhere."""
        self._kept: tuple[list[_Batch], dict[str, _Blend]] | None = None
        self._run = arithmetic()
        self._lag, self._span = coupling.input.lag, coupling.span

    def merge(self, time: int) -> Frame:
        """Of the frames that the parts last made."""
        frame: Frame = self._run(self._merge, time)
        return frame

    def _merge(self, time: int) -> Frame:
        if not all(part.is_all_valid() for part in self._parts):
            batches, blends = self._batches()
        else:
            batches, blends = self._kept = self._kept or self._batches()
        fields = self._pool.take().fields
        for batch in batches:
            self._sum(*batch)
        parts: dict[str, Callable[[str], Floats]] = {
            part: partial(_share, blends, k) for k, part in enumerate(self._coupling.merge.parts)
        }
        window = time - self._lag - self._span, time - self._lag
        return Frame(time, window, fields, partial(_share, blends, None), None, self._specs, parts)

    def _sum(self, names: list[str], blend: _Blend) -> None:
        places, count = self._places[names[0]], len(names)
        into, *given = (pool.values(stack)[row : row + count] for pool, stack, row in places)
        total: NDArray[Any] = into if into.dtype == np.float64 else np.empty(into.shape)
        if blend.terms and blend.terms[0][2] is True:
            (k, weight, _), *terms = blend.terms
            np.multiply(given[k], weight, total)
        else:
            total[...], terms = -0.0, blend.terms  # Adding to that changes no bit.
        for k, weight, counts in terms:
            np.add(total, given[k] * weight, total, where=counts)
        np.divide(total, blend.divisor, into)
        np.copyto(into, np.nan, where=into != into)  # Which NaN survives is up to the processor.
        if blend.numbered is not None:
            np.copyto(into, self._coupling.merge.fill, where=blend.numbered)
        _, stack, row = places[0]
        self._pool.missing(stack)[row : row + count] = blend.missing

    def _batches(self) -> tuple[list[_Batch], dict[str, _Blend]]:
        fractions = [part.fractions() for part in self._parts]
        kinds = {name: tuple(id(each[name]) for each in fractions) for name in self._order}
        batches, known = [], dict[tuple[int, ...], _Blend]()
        for (kind, _), alike in groupby(self._order, lambda n: (kinds[n], self._runs[n])):
            names = list(alike)
            if kind not in known:
                known[kind] = self._blend(names[0], [each[names[0]] for each in fractions])
            most = max(1, _IN_CACHE // max(1, known[kind].fraction.size))
            batches += [
                _Batch(names[k : k + most], known[kind]) for k in range(0, len(names), most)
            ]
        return batches, {name: known[kind] for name, kind in kinds.items()}

    def _blend(self, name: str, given: list[Floats]) -> _Blend:
        fill, numbered = self._coupling.merge.fill, None
        own = [np.maximum(each, 0) for each in given] if fill == "nearest" else given
        weights = shares = self._less_the_rest(own)
        total = fraction = reduce(np.add, shares)
        if fill != "none":
            covers = np.array([part.covers[name] for part in self._parts])
            bare = (covers <= 0).all(axis=0) & self._exists
            numbered = None if fill == "nearest" else bare
        if fill == "nearest":
            # There, the nearest parts count by how valid their sources are.
            distance = np.where(covers < 0, -covers, np.inf)
            nearest = bare & (covers < 0) & (distance <= distance.min(axis=0) + _TIE)
            each = zip(nearest, given, covers, own, strict=True)
            own = [np.where(near, f / cover, share) for near, f, cover, share in each]
            weights = self._less_the_rest(own)
            total = reduce(np.add, weights)
        missing, counts = total == 0, [weight != 0 for weight in weights]
        if self._coupling.input.normalize == "cell" or self._specs[name].extensive:
            # Such values hold their own fractions already.
            weights = [left / whole for left, whole in zip(weights, own, strict=True)]
            total = np.ones_like(total)
        terms = [(k, weights[k], bool(c.all()) or c) for k, c in enumerate(counts) if c.any()]
        flagged = missing if numbered is None else missing & ~numbered
        return _Blend(terms, np.where(missing, np.nan, total), flagged, numbered, fraction, shares)

    def _less_the_rest(self, own: list[Floats]) -> list[Floats]:
        merge, left = self._coupling.merge, list(own)
        if merge.rest and len(own) > 1:
            k = merge.parts.index(merge.rest)
            left[k] = np.maximum(own[k] - reduce(np.add, own[:k] + own[k + 1 :]), 0)
        return left


def _share(blends: dict[str, _Blend], part: int | None, name: str) -> Floats:
    return (blends[name].fraction if part is None else blends[name].shares[part]).copy()
