"""One rank of a synthetic model: the ocean, the atmosphere or the sea ice.

Computing is a sleep until a known time, so the run's length with a free coupler is known too.
Checking the last reads and filling the next fields happen in the middle of that sleep, where they
neither delay the rank nor take cores from other ranks' exchanges.
"""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink import Frame, Link, join
from gridlink.apps.demo.audit import check_read
from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.scenario import STEP, scatter
from gridlink.apps.demo.synthetic import Fields, Indices
from gridlink.apps.demo.wiring import BUDGETS, FEEDS, FIELDS, OUTPUT
from gridlink.apps.demo.world import World


class Model:
    def __init__(self, world: World, name: str, rank: int, cells: Indices, record: Records) -> None:
        self._scenario = world.scenario
        self._name = name
        self._rank = rank
        self._cells = cells
        self._record = record
        domain = world.domains[name]
        self._grid = domain.grid
        self._area = domain.area(cells)
        scales = {field: scale for field, (_, scale) in FIELDS[name].items()}
        self._fields = Fields(scales, domain.patterns(cells))
        self._invalid = ~world.valid(name, cells) if name == "ice" else None
        self._answers = {
            input_name: world.answer(feed, domain, cells)
            for input_name, feed in FEEDS[name].items()
        }

    def run(self, directory: Path) -> None:
        record, last = self._record, self._scenario.steps
        self._fields.fill(0, self._invalid)
        if not record["joined"]:
            record["private_before"], record["joined"] = _private_bytes(), time.time()
        record["launched"], record["rejoined"] = _launched(), time.time()
        with join(
            self._name, rank=self._rank, grid=self._grid, cells=self._cells, run=directory
        ) as link:
            first = link.restart_time // STEP
            fields = self._fields.fill(first, self._invalid)
            for step in range(first, last + 1):
                frames = self._exchange(link, step, fields)
                if step == first:
                    record["resumed"] = time.time()
                if not record["started"]:
                    Ledger(directory).await_start()
                    record["started"] = time.time()
                fields = self._compute(step, frames)
            record["private"], record["broker"] = _private_bytes(), _broker_peak(link)

    def _exchange(self, link: Link, step: int, fields: dict[str, NDArray[Any]]) -> dict[str, Frame]:
        t, between_checkpoints = step * STEP, self._scenario.checkpoint_steps
        began = time.monotonic()
        if between_checkpoints and step and step % between_checkpoints == 0:
            link.checkpoint(t)
        putting = time.monotonic()
        link.put(OUTPUT, t, fields)
        self._record["put"][step] = time.monotonic() - putting
        frames = {name: link.get(name, t) for name in self._answers if link.due(name, t)}
        self._record["exchange"][step] = time.monotonic() - began
        self._record["ended"][step] = time.time()
        return frames

    def _compute(self, step: int, frames: dict[str, Frame]) -> dict[str, NDArray[Any]]:
        """Use up the frames, and return the next step's fields when the compute time is over."""
        seconds = self._scenario.compute_seconds(self._rank)
        until = time.monotonic() + seconds
        time.sleep(seconds * (0.1 + 0.3 * scatter(self._rank)))
        if self._name in BUDGETS:
            self._add_up(step, frames[BUDGETS[self._name]])
        while frames:
            name, frame = frames.popitem()
            check_read(self._record, self._name, name, step * STEP, frame, self._answers[name])
        fields = self._fields.fill(step + 1, self._invalid)
        if step < self._scenario.steps:
            self._record["overruns"] += time.monotonic() > until
            time.sleep(max(0, until - time.monotonic()))
        return fields

    def _add_up(self, step: int, frame: Frame) -> None:
        """Integrate what was sent and what came, over the area that the two grids share."""
        name, scale = next(iter(self._answers[BUDGETS[self._name]].scales.items()))
        shared = self._area * frame.fraction(name)
        self._record["sent"][step] = np.sum(self._fields.state * shared)
        self._record["received"][step] = np.sum(frame[name].filled(0) * shared) / scale


def _launched() -> float:
    """psutil's `create_time` is only right to a second."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


def _broker_peak(link: Link) -> int:
    if card := link.folder.card(os.environ.get("GRIDLINK_BROKER", "")):
        with suppress(OSError):
            return _bytes_in(f"/proc/{card.pid}/status", "VmHWM")
    return 0


def _private_bytes() -> int:
    return _bytes_in("/proc/self/smaps_rollup", "Private_")


def _bytes_in(file: str, key: str) -> int:
    """The sum of the lines that begin with `key`. Importing psutil would be 7% of the start."""
    lines = Path(file).read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(key)) << 10
