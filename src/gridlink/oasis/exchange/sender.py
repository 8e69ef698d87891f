"""The source's end of one entry: LOCTRANS, the restart file, BLASOLD, and the put."""

import numpy as np

from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats
from gridlink.oasis.entries import Info
from gridlink.oasis.exchange.clock import Clock
from gridlink.oasis.exchange.connection import Connection, say
from gridlink.oasis.exchange.field_files import FieldFiles, Fields, Site
from gridlink.oasis.exchange.stages import Conservation, Window, scaled
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.restarts import Variables
from gridlink.oasis.roles import Port

_CODES = {"EXPORTED": Info.SENT, "EXPOUT": Info.SENT_AND_OUTPUT, "OUTPUT": Info.OUTPUT}


class Sender:
    def __init__(self, port: Port, team: Team, site: Site, connection: Connection) -> None:
        self.port, self.entry = port, (entry := port.entry)
        self._team, self._connection, self._runtime = team, connection, site.namcouple.runtime
        self._files = FieldFiles(port, team, site)
        self._conservation = Conservation(port, team, site.store) if port.sums_stream else None
        self._reduces = entry.reduction != "INSTANT"
        self._between = Info.REDUCED if self._reduces else Info.OK
        self._clock, self._store = Clock(port, entry.lag, self._runtime), site.store
        self._noted_origin = 0
        self._windows = {
            field: Window(entry.reduction, (port.sets, levels, len(team.cells)))
            for field, levels in port.levels.items()
        }
        self._ready: set[str] = set()
        """The fields of the group that wait for the rest."""
        self._for_next_job: Fields = {}
        self._is_asked = False
        """For a restart file. As in OASIS, the wish outlasts a put of the job's last period."""
        self._keeps_windows = False

    def begin(self) -> None:
        """Go on from where the last job stopped."""
        if self.entry.has_restart:
            self._files.require_restart_folder()
        if self.entry.lag > 0:
            self._send(-self.entry.lag, self._files.read_lagged())
        if self._reduces:
            totals, counts = self._files.read_window()
            for field, count in counts.items():
                self._windows[field].total, self._windows[field].count = totals[field], count

    def inquire(self, time: int) -> Info:
        arrival = time + self.entry.lag
        is_due = arrival >= 0 and arrival % self.entry.period == 0
        if is_due and arrival == self._runtime and not self.entry.travels:
            return Info.TO_RESTART_AND_OUTPUT
        return _CODES[self.entry.status] if is_due else Info.OK

    def put(self, field: str, time: int, values: Floats, write_restart: bool) -> Info:
        self._is_asked |= write_restart
        code = self._take(field, time, values)
        if self._is_asked and time + self.entry.lag + self.entry.period >= self._runtime:
            self._keeps_windows = bool(self.entry.file)
        elif self._is_asked:
            self._agree(f"write_restart for t={time}")
            self._files.write_restart_now(f"TA{time:09d}_", self._open_windows())
            self._is_asked = False
        return code

    def finish(self) -> None:
        """Stage what the next job goes on from."""
        entry, times = self.entry, self._clock.latest.values()
        has_windows = self._reduces and any(time + entry.period >= self._runtime for time in times)
        has_windows |= self._keeps_windows
        if self._for_next_job or has_windows:
            self._agree("oasis_terminate")
        variables = self._files.lagged(self._for_next_job) if self._for_next_job else {}
        self._files.stage_restart(variables | (self._open_windows() if has_windows else {}))
        if entry.lag > 0 and self._team.is_root:
            was_due = entry.travels and bool(times) and self._runtime % entry.period == 0
            lack = "" if self._for_next_job else f"{entry}: no put reached $RUNTIME"
            self._files.withhold_restarts(lack * was_due)
            if lack:
                kept = f"{entry.file} keeps the old field"
                say(f"{lack}, so {'no restart file changes' if was_due else kept}.")

    def _take(self, field: str, time: int, values: Floats) -> Info:
        window, is_due = self._windows[field], self._clock.strikes(field, time)
        if field in self._ready:
            raise self._left_behind(field)
        is_last = len(self._ready) == len(self._windows) - 1
        if self._reduces or (is_due and not is_last):
            window.add(values)
        if not is_due:
            return self._between
        if not is_last:
            self._ready.add(field)
            return Info.AWAITS_GROUP
        self._ready.clear()
        fields = {f: each.close() if each.count else values for f, each in self._windows.items()}
        if self._is_asked and time + self.entry.lag != self._runtime:
            self._agree(f"write_restart for t={time}")
            self._files.write_restart_now(f"TC{time:09d}_", self._files.lagged(fields))
            self._is_asked = False
        if time + self.entry.lag < self._runtime:
            return self._send(time, fields)
        return self._keep(time, fields)

    def _agree(self, call: str) -> None:
        self._team.agree(f"{call} ({self.entry})")

    def _send(self, time: int, fields: Fields) -> Info:
        entry = self.entry
        if self._conservation or entry.source.checked or entry.is_written:
            self._agree(f"the put for t={time}")
        fields = scaled(fields, entry.source.linear)
        if entry.travels and self._team.is_member:
            if (origin := self._clock.origin) != self._noted_origin:
                self._store.note_origin(entry, origin)
                self._noted_origin = origin
            self._put(time + entry.lag - origin, fields)
        if entry.source.checked:
            self._files.write_figures("CHECKIN", time, fields)
        if entry.is_written:
            self._files.write_output(time, fields, entry.number)
        return _CODES[entry.status]

    def _put(self, arrival: int, fields: Fields) -> None:
        port, put = self.port, self._connection.put
        if port.raw_stream:
            put(
                port.raw_stream,
                arrival,
                {port.names[f]: np.hstack([*v]) for f, v in fields.items()},
            )
        put(port.stream, arrival, {port.names[f]: values[0] for f, values in fields.items()})
        if self._conservation:
            put(port.sums_stream, arrival, {"sums": self._conservation.measure(fields)[:, None]})

    def _keep(self, time: int, fields: Fields) -> Info:
        if is_written := self.entry.is_written:
            self._agree(f"the put for t={time}")
            self._files.write_output(time, fields, self.entry.number)
        if time + self.entry.lag > self._runtime:  # No get of the next job would take it.
            return Info.OUTPUT if is_written else self._between
        self._for_next_job = {field: values.copy() for field, values in fields.items()}
        return Info.TO_RESTART_AND_OUTPUT if is_written else Info.TO_RESTART

    def _open_windows(self) -> Variables:
        totals = {field: window.so_far() for field, window in self._windows.items()}
        return self._files.window(totals, {f: window.count for f, window in self._windows.items()})

    def _left_behind(self, field: str) -> UsageError:
        late = next(other for other in self.port.levels if other not in self._ready)
        return UsageError(
            f"{late} was not put at {self._clock.next_due[late]}, and {field} cannot leave "
            "without it: they are one group in the namcouple."
        )
