"""When and where each field first held NaN or infinity."""

from collections.abc import Collection

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridlink import Grid
from gridlink.apps.viewer.snapshot import Picture, Snapshot
from gridlink.geometry import Ints


class Timer(Struct, frozen=True, kw_only=True):
    input: str
    field: str
    time: int
    label: str
    level: int
    lon: float
    lat: float
    """The middle of one of the map's cells that went bad."""
    value: str
    cells: int
    """How many went bad, in all levels."""
    from_start: bool
    cell: int
    recovered: int | None = None
    """The time of the first snapshot in which that cell was sound again."""


class Alarms:
    """Some models leave NaN over land. That raises one alarm, and hides no later one."""

    def __init__(self) -> None:
        self._always_bad: dict[tuple[str, str], Ints] = {}
        self._began: dict[str, int] = {}
        """The time of each input's first snapshot."""
        self.raised: list[Timer] = []
        """The earliest first. Other threads read it, so it is replaced and never changed."""

    def take_back(self, cut: int) -> None:
        """Forget all that was learned from snapshots at `cut` or later."""
        self._began = {name: time for name, time in self._began.items() if time < cut}
        self._always_bad = {k: v for k, v in self._always_bad.items() if k[0] in self._began}
        self.raised = [
            each
            if each.recovered is None or each.recovered < cut
            else replace(each, recovered=None)
            for each in self.raised
            if each.time < cut
        ]

    def inherit(self, earlier: "Alarms", name: str, fields: Collection[str]) -> None:
        """All that those have learned of these fields of one input."""
        keys = {(name, field) for field in fields}
        self._always_bad |= {key: bad for key, bad in earlier._always_bad.items() if key in keys}
        self._began |= {key: time for key, time in earlier._began.items() if key == name}
        raised = self.raised + [each for each in earlier.raised if (each.input, each.field) in keys]
        self.raised = sorted(raised, key=earlier.raised.index)

    def check(self, name: str, snapshot: Snapshot, grid: Grid) -> list[Timer]:
        """The alarms that this snapshot raises. It takes the place of any that is not earlier."""
        kept = [each for each in self.raised if each.input != name or each.time < snapshot.time]
        kept = [_followed(each, snapshot) if each.input == name else each for each in kept]
        self._began.setdefault(name, snapshot.time)
        known = {each.field for each in kept if each.input == name and not each.from_start}
        new = []
        for field in (field for field in snapshot.fields if field not in known):
            picture, first = snapshot.fields[field], (name, field) not in self._always_bad
            bad = _bad(picture)
            if first:
                self._always_bad[name, field] = bad
            elif len(bad):
                bad = bad[~np.isin(bad, self._always_bad[name, field], kind="table")]
            if len(bad):
                levels, cells = np.divmod(bad, grid.size)
                cell = cells[np.count_nonzero(levels == levels[0]) // 2]
                row, column = divmod(int(cell), grid.shape[1])
                alarm = Timer(
                    input=name,
                    field=field,
                    time=snapshot.time,
                    label=snapshot.label,
                    level=int(levels[0]),
                    lon=float(grid.lon[column : column + 2].mean()),
                    lat=float(grid.lat[row : row + 2].mean()),
                    value="NaN" if np.isnan(picture.values[levels[0], cell]) else "infinite",
                    cells=len(bad),
                    from_start=first,
                    cell=int(cell),
                )
                new.append(alarm)
        self.raised = sorted(kept + new, key=lambda alarm: (alarm.from_start, alarm.time))
        return new


def _followed(alarm: Timer, snapshot: Snapshot) -> Timer:
    if alarm.recovered is not None and alarm.recovered < snapshot.time:
        return alarm
    picture = snapshot.fields[alarm.field]
    is_bad = alarm.level * picture.values.shape[1] + alarm.cell in _bad(picture)
    return replace(alarm, recovered=None if is_bad else snapshot.time)


def _bad(picture: Picture) -> Ints:
    """Indices into all the levels' cells together."""
    if not any(figures.broken for figures in picture.figures):
        return np.zeros(0, np.int64)
    missing = np.unpackbits(picture.missing, axis=1, count=picture.values.shape[1]).view(bool)
    return np.flatnonzero(~(np.isfinite(picture.values) | missing))
