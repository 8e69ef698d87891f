"""The arithmetic of an entry, apart from its map: LOCTRANS, BLASOLD, BLASNEW and CONSERV."""

import numpy as np

from gridlink.errors import OutOfRange
from gridlink.grids.arrays import Floats
from gridlink.oasis.entries import Conserv, Linear, Reduction
from gridlink.oasis.exchange.field_files import Fields
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.roles import Port, Store
from gridlink.regrid import fixup

_FOLDS = {"AVERAGE": np.add, "ACCUMUL": np.add, "T_MIN": np.minimum, "T_MAX": np.maximum}
_RULES: dict[Conserv | None, tuple[fixup.Rule, bool]] = {
    "GLOBAL": ("add", False),
    "GLBPOS": ("scale", False),
    "GSSPOS": ("scale by sign", False),
    "BASBAL": ("add", True),
    "BASPOS": ("scale", True),
    "BSSPOS": ("scale by sign", True),
}
"""Each with whether it keeps the mean, and not the integral."""


class Window:
    """One field's puts since it was last sent."""

    def __init__(self, reduction: Reduction, shape: tuple[int, ...]) -> None:
        self._fold, self._is_mean = _FOLDS.get(reduction), reduction == "AVERAGE"
        self.total = np.zeros(shape)
        self.count = 0
        """As restart files have it: only a mean counts past 1."""

    def add(self, values: Floats) -> None:
        if self.count and self._fold:
            self._fold(self.total, values, out=self.total)
        else:
            self.total[...] = values
        self.count = self.count + 1 if self._is_mean else 1

    def close(self) -> Floats:
        """The result, which lasts until the next `add`."""
        if self._is_mean and self.count > 1:
            self.total /= self.count
        self.count = 0
        return self.total

    def so_far(self) -> Floats:
        return self.total if self.count else np.zeros_like(self.total)


def scaled(fields: Fields, linear: Linear) -> Fields:
    """As in OASIS, the further arrays of a put are left as they are."""
    if not linear:
        return fields
    result = {field: values.copy() for field, values in fields.items()}
    for values in result.values():
        values[0] *= linear.factor
        values[0] += linear.constant
    return result


class Conservation:
    """CONSERV, at either end. The source measures what the target must then match."""

    def __init__(self, port: Port, team: Team, store: Store) -> None:
        self._port, self._team = port, team
        self._rule, self._keeps_mean = _RULES[port.entry.conserv]
        extra = store[port.extra] if port.extra and team.is_root else team.cells[:0]
        cells = np.append(team.cells, extra)
        self._areas = np.where(np.append(team.owned, extra >= 0), store[port.areas][cells], 0)
        self._unmasked = store[port.unmasked][cells]

    def measure(self, fields: Fields) -> Floats:
        integrals, divisors = self._integrate(fields)
        return np.ravel(integrals / np.where(divisors, divisors, 1))

    def impose(self, fields: Fields, measured: Floats) -> None:
        integrals, divisors = self._integrate(fields)
        goals = measured.reshape(-1, 2) * divisors
        planes = ((field, plane) for field in self._port.levels for plane in fields[field][0])
        for (field, plane), found, wanted in zip(planes, integrals, goals, strict=True):
            try:
                new = fixup.fixed(plane, self._rule, found, wanted, self._port.area)
            except OutOfRange as error:
                raise OutOfRange(f"{field}: CONSERV {self._port.entry.conserv}: {error}") from None
            np.copyto(plane, new, where=self._unmasked)

    def _integrate(self, fields: Fields) -> tuple[Floats, Floats]:
        """For each plane and sign: the integral, and what turns it into the figure that is kept."""

        def over_team(planes: list[Floats]) -> Floats:
            own = [part for plane in planes for part in fixup.integrals(plane, self._areas)]
            return np.reshape(self._team.add_up(own), (-1, 2))

        planes = [plane for field in self._port.levels for plane in fields[field][0]]
        integrals = over_team(planes)
        if self._keeps_mean and self._rule == "scale by sign":  # Each sign has its own area.
            return integrals, np.abs(over_team([np.sign(plane) for plane in planes]))
        return integrals, np.full_like(integrals, self._port.area if self._keeps_mean else 1)
