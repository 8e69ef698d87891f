"""Calendar-month means, built from shorter means.

A rank keeps running totals for its own cells in one file, which it replaces whole after each
read. The file says how far the totals reach, so a read that comes again after a crash is not
counted twice.
"""

import io
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.apps.dates import date_of, month_around
from gridlink.client.frame import Frame
from gridlink.config.coupling import Coupling
from gridlink.config.spec import RunSpec
from gridlink.wire.folder import write_whole

log = logging.getLogger(__name__)


class Month:
    def __init__(self, run: RunSpec, coupling: Coupling, file: Path) -> None:
        self._run = run
        self._coupling = coupling
        self._file = file
        self._reach: tuple[int, int] | None = None
        """The model times between which the totals hold every read."""
        self._totals: dict[str, NDArray[np.float64]] = {}
        """For each field, the weighted sum and the sum of fractions, stacked."""
        if file.exists():
            self._restore(file.read_bytes())

    def add(self, begin: int, end: int, frame: Frame) -> tuple[int, int] | None:
        """Count a read durably. Returns the month's bounds if this read makes it whole."""
        first, last = month_around(self._run, begin)
        counted = self._reach and self._reach[0] == first and end <= self._reach[1]
        if not counted:
            if begin != first and self._reach != (first, begin):
                if end == last:
                    month = date_of(self._run, first).strftime("%Y-%m")
                    log.warning("%s: no mean for %s, read only in part", self._coupling.key, month)
                return None
            self._count(first, end, frame, {} if begin == first else self._totals)
        return (first, last) if end == last else None

    def means(self) -> dict[str, Any]:
        """A masked array for each field, by the same formula as a mean read of the whole month."""
        assert self._reach
        reads = (self._reach[1] - self._reach[0]) // self._coupling.input.every
        means = {}
        for name, (total, weight) in self._totals.items():
            divisor = np.where(weight > 0, weight, 1) if self._by_cover else reads
            means[name] = np.ma.masked_array(total / divisor, weight <= 0)
        return means

    @property
    def _by_cover(self) -> bool:
        return self._coupling.input.normalize == "covered"

    def _restore(self, content: bytes) -> None:
        """A damaged file costs this month's mean, but must not stop the days."""
        try:
            with np.load(io.BytesIO(content)) as saved:
                if damaged := saved.zip.testzip():
                    raise ValueError(f"{damaged} fails its checksum")
                fields = enumerate(sorted(self._coupling.input.fields))
                # numpy gives bytes, not an error, for a member that has been emptied.
                self._totals = {name: saved[f"arr_{k}"].view(np.float64) for k, name in fields}
                self._reach = int(saved["reach"][0]), int(saved["reach"][1])
        except Exception as error:  # zipfile and numpy raise a dozen kinds
            log.warning("%s is damaged (%r): this month will have no mean", self._file, error)

    def _count(
        self, first: int, end: int, frame: Frame, before: Mapping[str, NDArray[np.float64]]
    ) -> None:
        totals = {}
        for name in sorted(self._coupling.input.fields):
            values = frame[name].filled(0).astype(np.float64)
            fraction = frame.fraction(name)
            # A cell that is filled from its nearest neighbour has a value, but no fraction.
            weight = np.where(fraction > 0, fraction, ~np.ma.getmaskarray(frame[name]))
            share = np.stack([values * weight if self._by_cover else values, weight])
            totals[name] = share + before.get(name, 0)
        content = io.BytesIO()
        np.savez(content, *totals.values(), reach=np.array([first, end]))
        for cut_short in self._file.parent.glob(f".{self._file.name}.*"):
            cut_short.unlink()
        write_whole(self._file, content.getvalue())
        self._reach, self._totals = (first, end), totals
