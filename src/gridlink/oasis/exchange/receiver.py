"""The target's end of one entry: the get, which applies the map, then CONSERV and BLASNEW."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import UsageError
from gridlink.oasis.entries import Info
from gridlink.oasis.exchange.clock import Clock
from gridlink.oasis.exchange.connection import Connection
from gridlink.oasis.exchange.field_files import FieldFiles, Fields, Site
from gridlink.oasis.exchange.stages import Conservation, scaled
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.roles import Port


class Receiver:
    def __init__(self, port: Port, team: Team, site: Site, connection: Connection) -> None:
        self.port, self.entry = port, (entry := port.entry)
        self._team, self._connection = team, connection
        self._files = FieldFiles(port, team, site)
        self._conservation = Conservation(port, team, site.store) if port.sums_stream else None
        self._clock, self._store = Clock(port, 0, site.namcouple.runtime), site.store
        self._first_put = entry.period if entry.lag > 0 else 0
        """The run's first step that does not come from the restart file."""
        self._file_number = entry.number
        if entry.source.fields == entry.target.fields:  # The sender may be this component too.
            self._file_number += len(site.namcouple.entries)
        self._time = -1
        self._unread: dict[str, NDArray[Any]] = {}
        """The fields of the group that arrived at that time."""

    def get(self, field: str, time: int, into: NDArray[Any]) -> Info:
        if not self._clock.strikes(field, time):
            return Info.OK
        if time < self._time:
            raise UsageError(f"another field of its group has been read at {self._time} already.")
        if is_first := time > self._time:
            self._time, self._unread = time, dict(self._receive(time))
        into[...] = self._unread.pop(field)[0]
        if self.entry.status == "INPUT":
            return Info.INPUT
        # The first field to be read writes the group's files, and a bundle has its last's code.
        wrote = self.entry.is_written and is_first and self.port.levels[field] == 1
        return Info.RECEIVED_AND_OUTPUT if wrote else Info.RECEIVED

    @property
    def has_gets_left(self) -> bool:
        reads = self._team.is_member and self.entry.travels
        return reads and self._clock.is_running

    def _receive(self, time: int) -> Fields:
        entry = self.entry
        if not self._team.is_member:
            return {field: np.zeros((1, levels, 0)) for field, levels in self.port.levels.items()}
        if self._conservation or entry.target.checked or entry.status != "EXPORTED":
            self._team.agree(f"the get of {entry.target.fields[0]} for t={time}")
        fields = self._get(time) if entry.travels else self._files.read_input(time)
        fields = scaled(fields, entry.target.linear)
        if entry.target.checked:
            self._files.write_figures("CHECKOUT", time, fields)
        if entry.is_written:
            self._files.write_output(time, fields, self._file_number)
        return fields

    def _get(self, time: int) -> Fields:
        step = time - self._clock.origin
        frame = self._connection.get(self.port.stream, step)
        if step == self._first_put and self._connection.has_sources(self.port.stream):
            self._require_one_origin()
        fields = {field: frame[name][None] for field, name in self.port.names.items()}
        if self._conservation:
            sums = self._connection.get(self.port.sums_stream, step)["sums"]
            self._conservation.impose(fields, sums)
            fields = {field: each[..., : len(self._team.cells)] for field, each in fields.items()}
        return fields

    def _require_one_origin(self) -> None:
        """OASIS would pair the puts and gets in order, and so deliver each at another time."""
        for origin in self._store.origins(self.entry) - {self._clock.origin}:
            raise UsageError(
                f"the first get was at {self._clock.origin}, but the puts of "
                f"{self.entry.source.fields[0]} are for gets from {origin}. One model has stepped "
                "over a coupling time."
            )
