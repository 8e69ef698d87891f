"""One input's files in an archive, as one rank writes them."""

import hashlib
import logging
from pathlib import Path

import msgspec

from gridlink import Frame, Grid
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.months import Month
from gridlink.apps.archive.series import Series
from gridlink.apps.dates import DAY, date_of, month_around
from gridlink.config.coupling import Coupling
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError

log = logging.getLogger(__name__)
HIDDEN = ".gridlink"


class Shelf:
    def __init__(
        self,
        run: RunSpec,
        coupling: Coupling,
        grid: Grid,
        cells: range,
        out: Path,
        *,
        token: str,
        monthly: bool,
    ) -> None:
        self._run = run
        self._coupling = coupling
        self._layout = Layout(run, coupling, grid, cells)
        self._whole_days = coupling.input.every % DAY == 0
        if monthly:
            self._check_months()
        own = out / HIDDEN / f"{coupling.name}-{_identity(token, coupling, grid)}"
        # No file comes into sight before this folder exists, so look for files first.
        pattern = f"{coupling.name}_[0-9][0-9][0-9][0-9]*-*.nc"
        if any(out.glob(pattern)) and not own.exists():
            raise ConfigError(
                f"{out} has files of {coupling.name} from another run, or with other fields, "
                "times or another grid. Choose another folder with --out, or move them away."
            )
        self._steps = Series(out, own / "steps", cells, grid.size)
        self._steps.finish()
        self._latest = self._steps.latest(pattern)
        """Of earlier lives, until this one has stored a read."""
        self._months = None
        if monthly:
            series = Series(out / "monthly", own / "months", cells, grid.size)
            series.finish()
            self._months = series, Month(run, coupling, own / f"{cells.start}-{cells.stop}.totals")

    def store(self, t: int, frame: Frame) -> None:
        """Return once this rank's share of the read is on disk. Repeating it is harmless."""
        begin, end = self.bounds(t)
        name = self._step_name(begin)
        if self._latest and self._latest < self._step_name(begin - self._coupling.input.every):
            log.warning(
                "%s: the archive has a gap between %s and %s. The run no longer has those reads.",
                *(self._coupling.key, self._latest, name),
            )
        self._latest = ""
        self._steps.write(name, self._layout.extents(begin, end, frame))
        if self._months:
            series, month = self._months
            if whole := month.add(begin, end, frame):
                extents = self._layout.extents(*whole, month.means())
                series.write(self._name(begin, "%Y-%m"), extents)

    def bounds(self, t: int) -> tuple[int, int]:
        """The model times that a read stands for.

        A put stands for the period that it ends. With a lag of one period, the way to read fluxes
        that are stamped at their interval's start, it stands for the period that it begins.
        """
        first, last = self._coupling.window(t)
        period = self._coupling.output.every
        if not self._coupling.reduced:
            return last, last
        if self._coupling.input.lag == period:
            return first, last + period
        return first - period, last

    def _step_name(self, t: int) -> str:
        date = date_of(self._run, t)
        midnight = self._whole_days and date.hour == date.minute == date.second == 0
        return self._name(t, "%Y-%m-%d" if midnight else "%Y-%m-%dT%H%M%S")

    def _name(self, t: int, pattern: str) -> str:
        return f"{self._coupling.name}_{date_of(self._run, t).strftime(pattern)}.nc"

    def _check_months(self) -> None:
        read = self._coupling.input
        begin, _ = self.bounds(self._coupling.first)
        offset = begin - month_around(self._run, begin)[0]
        if read.reduce != "mean" or DAY % read.every or offset % read.every:
            raise ConfigError(
                f"{self._coupling.key}: monthly means are made of means that tile each day from "
                'midnight. Give the input reduce = "mean" and every = "1d", and start the run at '
                "midnight."
            )


def _identity(token: str, coupling: Coupling, grid: Grid) -> str:
    """Differs between runs, and whenever the files' content would."""
    read = msgspec.structs.replace(coupling.input, max_behind=1, delivery="auto", grid="")
    content = msgspec.json.encode([token, read, grid.digest], order="sorted")
    return hashlib.sha256(content).hexdigest()[:16]
