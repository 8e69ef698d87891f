"""One port's fields in files: restarts, INPUT, OUTPUT and the figures of CHECKIN and CHECKOUT.

The whole team makes each call, and its root reads or writes.
"""

import fcntl
import os
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.oasis import netcdf, restarts
from gridlink.oasis.entries import Namcouple
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.roles import Port, Store
from gridlink.regrid import fixup

Fields = Mapping[str, Floats]
"""Each is shaped (arrays of a put, levels, this rank's cells)."""


class Site(NamedTuple):
    """What all the ports of a rank share."""

    namcouple: Namcouple
    component: str
    number: int
    home: Path
    store: Store


class FieldFiles:
    def __init__(self, port: Port, team: Team, site: Site) -> None:
        self._port, self._team, self._site = port, team, site
        self._path = site.home / port.entry.file
        self._window = f"loc{port.entry.number:06d}_"
        self._begun: set[Path] = set()

    def require_restart_folder(self) -> None:
        if self._team.is_root and not os.access(folder := self._path.resolve().parent, os.W_OK):
            raise self._error(f"its restart file cannot be written in {folder}.")

    def read_lagged(self) -> Fields:
        return self._deal("", self._restart_plane)

    def read_window(self) -> tuple[Fields, dict[str, int]]:
        """What the last job left of LOCTRANS, and each field's count of puts."""
        levels, stored = self._port.levels, None
        if self._team.is_root:
            stored = netcdf.read(self._path, f"{self._window}cnt")
        counts = [] if stored is None else [int(count) for count in stored.ravel()]
        if self._team.is_member:
            counts = self._team.comm.broadcast(counts, list[int])
        if not any(counts):
            return {}, {}
        if len(counts) != sum(levels.values()):
            raise self._error(f"{self._window}cnt in {self._path} is of another group or bundle.")
        firsts = np.cumsum([0, *levels.values()])
        by_field = {field: counts[at] for field, at in zip(levels, firsts, strict=False)}
        return self._deal(self._window, self._restart_plane), by_field

    def read_input(self, time: int) -> Fields:
        return self._deal("", partial(self._input_plane, time))

    def lagged(self, fields: Fields) -> restarts.Variables:
        """As variables of a restart file, at the root."""
        return dict(self._collect("", fields))

    def window(self, fields: Fields, counts: Mapping[str, int]) -> restarts.Variables:
        each = [counts[field] for field, count in self._port.levels.items() for _ in range(count)]
        variables: restarts.Variables = dict(self._collect(self._window, fields))
        return variables | {f"{self._window}cnt": np.array(each, np.int32)}

    def stage_restart(self, variables: restarts.Variables) -> None:
        if self._team.is_root and variables:
            restarts.stage(self._site.store, self._key(), str(self._path), variables)

    def withhold_restarts(self, why: str) -> None:
        restarts.withhold(self._site.store, self._key(), why)

    def _key(self) -> str:
        """In the order in which OASIS writes: the longer the lag, the earlier the last put."""
        entry, component = self._port.entry, self._site.component.encode().hex()
        return f"{2**31 - entry.lag:010d}-{entry.number:06d}-{component}"

    def write_restart_now(self, prefix: str, variables: restarts.Variables) -> None:
        """Under a name of its own, which other entries and components may be writing too."""
        if self._team.is_root and self._port.entry.file:
            path = self._path.with_name(prefix + self._path.name)
            with (self._site.store.path / "lock").open("a") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)  # On GPFS, flock reaches no other node.
                with netcdf.changing(path, self._site.namcouple.file_format) as file:
                    restarts.store_variables(file, variables)

    def write_output(self, time: int, fields: Fields, number: int) -> None:
        for name, whole in self._collect("", {field: each[:1] for field, each in fields.items()}):
            path = self._site.home / f"{name}_{self._site.component}_{number:02d}.nc"
            mode = "a" if path in self._begun else "w"
            self._begun.add(path)
            with netcdf.dataset(path, mode, self._site.namcouple.file_format) as file:
                if mode == "w":
                    for axis, length in zip(("time", "ny", "nx"), (0, *whole.shape), strict=True):
                        file.createDimension(axis, length)
                    file.createVariable("time", "i4", ["time"])
                    file.createVariable(name, "f8", ["time", "ny", "nx"])
                record = len(file.dimensions["time"])
                file.variables[name][record], file.variables["time"][record] = whole, time

    def write_figures(self, stage: str, time: int, fields: Fields) -> None:
        team, counts = self._team, self._team.owned
        if not team.is_member:
            return
        if self._port.unmasked:
            counts = counts & self._site.store[self._port.unmasked][team.cells]
        for name, plane in self._planes("", {field: each[:1] for field, each in fields.items()}):
            own = plane[counts]
            mine = own.min(initial=np.inf), own.max(initial=-np.inf), fixup.exact_sum(own), len(own)
            if ranks := team.comm.gather(mine, tuple[float, float, bytes, int]):
                least, most, sums, cells = zip(*ranks, strict=True)
                total = fixup.rounded(sums)
                with (self._site.home / f"debug.root.{self._site.number:02d}").open("a") as log:
                    log.write(
                        f"{stage} {self._site.component} {name} t={time}: min {np.min(least)} "
                        f"max {np.max(most)} mean {total / max(sum(cells), 1)} sum {total}\n"
                    )

    def _name(self, prefix: str, field: str, array: int, level: int) -> str:
        further = f"av{array + 1}{'' if prefix else '_'}" if array else ""
        return further + prefix + field + f".{level + 1:03d}" * (self._port.levels[field] > 1)

    def _planes(self, prefix: str, fields: Fields) -> Iterator[tuple[str, Floats]]:
        for field in self._port.levels:  # Ranks may have put them in different orders.
            for array, level in np.ndindex(fields[field].shape[:2]):
                yield self._name(prefix, field, array, level), fields[field][array, level]

    def _collect(self, prefix: str, fields: Fields) -> Iterator[tuple[str, Floats]]:
        for name, plane in self._planes(prefix, fields):
            if (whole := self._team.collect(plane)) is not None:
                yield name, whole.reshape(self._port.shape)

    def _deal(self, prefix: str, read: Callable[[str, bool], Floats]) -> Fields:
        fields = {}
        for field, levels in self._port.levels.items():
            fields[field] = values = np.empty((self._port.sets, levels, len(self._team.cells)))
            for array, level in np.ndindex(values.shape[:2]):
                name = self._name(prefix, field, array, level)
                values[array, level] = self._team.deal(partial(read, name, array == 0))
        return fields

    def _restart_plane(self, name: str, is_needed: bool) -> Floats:
        values = netcdf.read(path := self._path, name)
        if values is not None:
            return self._flat(name, values)
        if is_needed and not self._site.namcouple.starts_from_zeros:
            lack = f"has no {name}" if path.exists() else "does not exist"
            remedy = "To begin with zeros, set $NNOREST to T."
            if name.startswith(self._window):  # That would zero its sum, but not its count.
                remedy = (
                    "Keep the entries in the order of the job that wrote it, or, to begin a new "
                    f"window, remove its variables {self._window}*."
                )
            raise self._error(f"its restart file, {path}, {lack}. {remedy}")
        return np.zeros(self._team.size)

    def _input_plane(self, time: int, name: str, _: bool) -> Floats:
        with netcdf.reading(self._path) as file:
            for needed in {"time", name} - file.variables.keys():
                raise self._error(f"{self._path} has no variable {needed}.")
            for record in np.flatnonzero(file.variables["time"][:] == time)[-1:]:
                return self._flat(name, file.variables[name][record])
        raise self._error(f"{self._path} has no record with the time {time}.")

    def _flat(self, name: str, values: NDArray[Any]) -> Floats:
        if values.size != (size := self._team.size):
            raise self._error(f"{name} has {values.size} cells in {self._path}, and not {size}.")
        return values.astype(np.float64).ravel()

    def _error(self, message: str) -> ConfigError:
        return ConfigError(f"{self._port.entry}: {message}")
