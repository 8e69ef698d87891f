"""Calendar-month means, built from shorter means.

A rank keeps running totals for a band of cells in one file, which it replaces whole after each
read. The file says how far the totals reach, so a read that comes again after a crash is not
counted twice. After a change of ranks, a rank's cells are cut wherever an earlier band ended,
since those bands may have come unequally far.

Totals may begin in the middle of a month, if those of its first days are not to be had. At the
month's end they can be set aside, to await the files of those days (`late_months.py`).
"""

import io
import logging
import re
import shutil
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridlink import Frame
from gridlink.apps.archive.compass import components, mean_bearing
from gridlink.apps.archive.meaning import Meaning, quantities, rescaling
from gridlink.dates import month_around
from gridlink.geometry import Floats
from gridlink.spec import (
    PENDING,
    Coupling,
    FieldSpec,
    MergedCoupling,
    RunSpec,
    bearings_as_got,
    count_due,
    cut_period,
)
from gridlink.util.durable import make_folder, sync_folder, write_whole

log = logging.getLogger(__name__)
AWAITING = "awaiting"
"""Has a folder of totals for each month that awaits files. It is named by the month's end."""


def months(
    run: RunSpec,
    coupling: Coupling,
    folder: Path,
    cells: range,
    meaning: Meaning | None = None,
    spare: Path | None = None,
) -> list["Month"]:
    """For each band of a rank's cells, the totals in `folder` that reach furthest."""
    stored = _stored_bands(folder)
    cuts = {end for band in stored for end in (band.start, band.stop) if end in cells}
    found = []
    for start, stop in pairwise(sorted(cuts | {cells.start, cells.stop})):
        found.append(Month(run, coupling, folder, range(start, stop), cells.start, meaning, spare))
        for band in stored:
            if start in band:
                found[-1].restore(band)
    return found


def _stored_bands(folder: Path) -> list[range]:
    names = (re.fullmatch(r"(\d+)-(\d+)\.totals", file.name) for file in folder.iterdir())
    return [range(int(name[1]), int(name[2])) for name in names if name]


def take_back(folder: Path, end: int, cells: range | None = None) -> None:
    """Put the copies that reach to this time in the place of the totals that reach further.

    It is for the bands that have any of these `cells`, or for all. Ranks may do so side by side.
    """
    for late in folder.glob(f"{AWAITING}/[0-9]*"):
        if int(late.name) > end:
            shutil.rmtree(late, ignore_errors=True)
    for band in _stored_bands(folder):
        if cells and not (band.start < cells.stop and cells.start < band.stop):
            continue
        totals = folder / f"{band.start}-{band.stop}.totals"
        for copy in folder.glob(f"{totals.stem}.*.cut"):
            if int(copy.name.split(".")[1]) > end:
                copy.unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            if (copy := totals.with_suffix(f".{end}.cut")).exists():
                write_whole(totals, copy.read_bytes())
            elif _end_of(totals.read_bytes()) > end:
                totals.unlink()
    sync_folder(folder)


def has_copies(folder: Path, end: int, cells: range) -> bool:
    """Whether `take_back` would leave these cells with totals that reach to this time."""
    bands = _stored_bands(folder)
    return _cover([b for b in bands if (folder / f"{b.start}-{b.stop}.{end}.cut").exists()], cells)


def totals_until(folder: Path, end: int, cells: range) -> dict[range, bytes]:
    """By band, the files that reach just to this time. None, unless they have all these cells."""
    found = {}
    for band in _stored_bands(folder):
        if band.start < cells.stop and cells.start < band.stop:
            totals = folder / f"{band.start}-{band.stop}.totals"
            for file in totals, totals.with_suffix(f".{end}.cut"):
                if file.exists() and _end_of(content := file.read_bytes()) == end:
                    found[band] = content
    return found if _cover(found, cells) else {}


def _cover(bands: Iterable[range], cells: range) -> bool:
    covered = cells.start
    for band in sorted(bands, key=lambda band: band.start):
        if covered in band:
            covered = band.stop
    return covered >= cells.stop


def _end_of(totals: bytes) -> float:
    with suppress(Exception), np.load(io.BytesIO(totals)) as saved:  # Damaged ones go too.
        return int(saved["reach"][1])
    return np.inf


def drop_copies(run: RunSpec, folder: Path, at_cuts: Callable[[], Collection[int]]) -> None:
    """The latest stays, and those that reach to a cut or past the last. Some gather first."""
    copies = {file: int(file.name.split(".")[1]) for file in folder.glob("*.cut")}
    if len(set(copies.values())) <= (run.keep_checkpoints + PENDING if cut_period(run) else 1):
        return
    if kept := at_cuts() if cut_period(run) else [max(copies.values())]:
        for file, reach in copies.items():
            if reach < min(max(kept), max(copies.values())) and reach not in kept:
                file.unlink(missing_ok=True)


def _unknown(spec: FieldSpec, cells: int) -> Floats:
    return np.full((3, *spec.axes, cells), np.nan)


class Month:
    def __init__(
        self,
        run: RunSpec,
        coupling: Coupling,
        folder: Path,
        cells: range,
        origin: int,
        meaning: Meaning | None = None,
        spare: Path | None = None,
    ) -> None:
        """Frames begin at the cell `origin`. All that is saved in `folder` is in `spare` too."""
        self._run = run
        self._meaning = meaning
        self._meant = meaning.name if meaning else ""
        """The meaning under which the totals were last added to."""
        self._coupling = coupling
        self._folder, self._spare = folder, spare
        self.cells = cells
        self._places = slice(cells.start - origin, cells.stop - origin)
        self._reach: tuple[int, int] | None = None
        """The model times between which the totals hold every read."""
        self._totals: dict[str, Floats] = {}
        """For each field: the weighted sum, the sum of weights and that of fractions, stacked.

        A direction's components follow, unless an earlier release began the month.
        """
        self._quantities: dict[str, str] = {}
        """What each total is a total of."""
        self._unweighted: set[str] = set()
        """The fields whose days count alike. An extensive one lacks its invalid part already."""
        self._is_saved = False
        """Whether this band's file is known to have these totals."""
        self._read = coupling
        """With the fields of the latest frame, which may be from before an edit."""

    def add(self, begin: int, end: int, frame: Frame) -> tuple[int, int] | None:
        """Count a read durably. Returns the month's bounds if this read makes it whole."""
        first, last = month_around(self._run, begin)
        self._read = self._coupling.at(frame.time)
        if self._reach and end <= self._reach[0]:
            return None  # These cells had finished that month before they had this rank.
        if not self._reach or end > self._reach[1]:
            goes_on = self._reach and first <= self._reach[0] and self._reach[1] == begin
            since = self._reach[0] if self._reach and goes_on else begin
            self._count(since, begin, end, frame, self._same_meaning() if goes_on else {})
        return (first, last) if end == last and self.begins_at(first) else None

    def begins_at(self, time: int) -> bool:
        """Whether the totals have every read from then on."""
        return self._reach is not None and self._reach[0] <= time

    @property
    def reach(self) -> tuple[int, int] | None:
        return self._reach

    def set_aside(self) -> None:
        """Keep these totals of a month's last days, until the files of its first days are back."""
        assert self._reach
        self.save()
        make_folder(folder := self._folder / AWAITING / str(self._reach[1]))
        write_whole(folder / (file := self._file(self.cells)).name, file.read_bytes())

    def add_earlier(self, t: int, frames: Iterable[Frame]) -> None:
        """Add the reads before the totals' first, as frames of just these cells. It saves nothing.

        The month's last read is at `t`.
        """
        assert self._reach
        self._read, self._places = self._coupling.at(t), slice(None)
        self._totals = self._unedited(self._same_meaning())
        self._quantities = quantities(self._read)
        for frame in frames:
            for name, total in self._totals.items():
                share = self._share(frame, name, self._unweighted)
                share = share.reshape(len(share), *self._read.fields[name].axes, share.shape[-1])
                self._totals[name] = share[: len(total)] + total[: len(share)]
        self._reach = month_around(self._run, self._reach[0])[0], self._reach[1]

    def has_passed(self, end: int) -> bool:
        """Whether a read that ends then would not be counted again."""
        return self._reach is not None and end <= self._reach[1]

    def lacks_days_before(self, begin: int) -> bool:
        """Or has them only by another formula than the read that begins then would use."""
        first, _ = month_around(self._run, begin)
        if begin == first or self.has_passed(begin + 1):
            return False
        is_outdated = self._unweighted != self._extensive() & self._totals.keys()
        is_blended = any(len(self._totals.get(name, ())) == 3 for name in self._turns)
        return self._reach != (first, begin) or (is_outdated and self._by_cover) or is_blended

    def recount(self, t: int, begin: int, frames: Iterable[Frame]) -> None:
        """From all the month's reads before that at `t`, which begins then. It saves nothing."""
        self._read = self._coupling.at(t)
        self._unweighted, self._quantities = self._extensive(), quantities(self._read)
        for frame in frames:
            for name, spec in self._read.fields.items():
                share = self._share(frame, name, self._unweighted)
                share = share.reshape(len(share), *spec.axes, share.shape[-1])
                self._totals[name] = share + self._totals.get(name, 0)
        self._reach = month_around(self._run, begin)[0], begin

    def save(self) -> None:
        assert self._reach
        self._save(self._reach, self._totals, self._meant, self._quantities, self._unweighted)

    def means(self) -> Frame:
        """By the formula of a mean read of the whole month, but for extensive fields."""
        assert self._reach
        reads = count_due(self._coupling.input.every, *self._reach)
        specs, known, means = self._read.fields.items(), self._unedited(self._totals), {}
        totals = {n: known.get(n, _unknown(s, len(self.cells))) for n, s in specs}
        for name, (total, weight, fraction, *vector) in totals.items():
            is_weighted = self._by_cover and name not in self._unweighted
            divisor = np.where(weight > 0, weight, 1) if is_weighted else reads
            mean = total / divisor
            if vector and (turn := self._turns.get(name)):
                is_number = (fraction == 0) & self._fills_with_a_number(name)
                mean = np.where(is_number, mean, mean_bearing(vector, turn))
            means[name] = np.ma.masked_array(mean, ~(weight > 0))
        return Frame(
            self._reach[1], self._reach, means, lambda name: np.nan_to_num(totals[name][2]) / reads
        )

    def restore(self, band: range) -> None:
        """Take over a band's totals if they reach further. Damage must not stop the days."""
        file = self._file(band)
        own = slice(self.cells.start - band.start, self.cells.stop - band.start)
        content = file.read_bytes()
        try:
            with np.load(io.BytesIO(content)) as saved:
                if damaged := saved.zip.testzip():
                    raise ValueError(f"{damaged} fails its checksum")
                reach = int(saved["reach"][0]), int(saved["reach"][1])
                if not self._reach or (reach[1], -reach[0]) > (self._reach[1], -self._reach[0]):
                    read = self._coupling.input.original or self._coupling.input
                    names = saved.get("names", sorted(read.fields))
                    fields = enumerate(map(str, names))
                    # numpy gives bytes, not an error, for a member that has been emptied.
                    totals = {name: saved[f"arr_{k}"].view(np.float64) for k, name in fields}
                    # Stored totals may have no fractions apart from the weights.
                    self._totals = {
                        name: (all_ if len(all_) > 2 else all_[[0, 1, 1]])[..., own]
                        for name, all_ in totals.items()
                    }
                    self._reach, self._meant = reach, str(saved.get("meaning", ""))
                    self._quantities = quantities(replace(self._coupling, input=read))
                    self._unweighted = set(map(str, saved.get("unweighted", ())))
                    if "quantities" in saved:
                        self._quantities = dict(saved["quantities"].tolist())
        except Exception as error:  # zipfile and numpy raise a dozen kinds
            log.warning("%s is damaged (%r): this month will have no mean", file, error)

    def keep(self) -> None:
        """Write the totals again, if they have been moved away with the archive."""
        if self._reach and not self._file(self.cells).exists():
            self.save()

    def _keep_copy(self, reach: tuple[int, int]) -> None:
        """Before the totals are replaced. An edit may yet make a cut of any time past the last."""
        if not (self._is_saved and all(file.exists() for file in self._own_files())):
            self.save()
        for file in self._own_files():
            (copy := file.with_suffix(f".{reach[1]}.cut")).unlink(missing_ok=True)
            copy.hardlink_to(file)

    def _own_files(self) -> list[Path]:
        """The spare folder is gone if the run's was moved."""
        file = self._file(self.cells)
        return [self._spare / file.name, file] if self._spare and self._spare.exists() else [file]

    def _same_meaning(self) -> dict[str, Floats]:
        """The totals, with NaN for fields that have become something else since."""
        changed = self._totals.keys() & (
            self._meaning.changed(self._meant) if self._meaning else ()
        )
        for name in sorted(changed):
            log.warning(
                '%s: "%s" has changed its meaning, so this month has no mean of it',
                *(self._coupling.key, name),
            )
        return self._totals | {name: self._totals[name] * np.nan for name in changed}

    def _unedited(self, totals: Mapping[str, Floats]) -> dict[str, Floats]:
        """Those of the same quantity as the latest frame's fields, in those fields' units."""
        found = {}
        for name, now in quantities(self._read).items():
            if name not in totals or not (
                line := rescaling(self._read, name, self._quantities.get(name, ""), now)
            ):
                continue
            (factor, offset), (total, weight, fraction, *vector) = line, totals[name]
            if line == (1, 0):
                found[name] = totals[name]
            elif not offset or (self._by_cover and name not in self._unweighted):
                total = factor * total + offset * weight
                found[name] = np.stack([total, weight, fraction, *vector])
        return found

    def _extensive(self) -> set[str]:
        return {name for name, spec in self._read.fields.items() if spec.extensive}

    @property
    def _turns(self) -> dict[str, float]:
        return bearings_as_got(self._read)

    def _fills_with_a_number(self, name: str) -> bool:
        read = self._read
        fill = read.merge.fill if isinstance(read, MergedCoupling) else read.input.fields[name].fill
        return isinstance(fill, float)

    def _file(self, band: range) -> Path:
        return self._folder / f"{band.start}-{band.stop}.totals"

    @property
    def _by_cover(self) -> bool:
        return self._coupling.input.normalize == "covered"

    def _share(self, frame: Frame, name: str, unweighted: Collection[str]) -> Floats:
        field, fraction = frame[name][..., self._places], frame.fraction(name)[..., self._places]
        values = field.filled(0).astype(np.float64)
        # A cell that is filled from its nearest neighbour has a value, but no fraction.
        weight = np.where(fraction > 0, fraction, ~np.ma.getmaskarray(field))
        is_weighted = self._by_cover and name not in unweighted
        vector = components(values, turn) * weight if (turn := self._turns.get(name)) else ()
        return np.stack([values * weight if is_weighted else values, weight, fraction, *vector])

    def _count(
        self, first: int, begin: int, end: int, frame: Frame, before: Mapping[str, Floats]
    ) -> None:
        totals, unedited = {}, self._unedited(before)
        unweighted = self._unweighted if before else self._extensive()  # One formula a month.
        for name, spec in sorted(self._read.fields.items()):
            if before and name not in unedited:
                log.warning(
                    '%s: "%s" is new or was edited, so this month has no mean of it',
                    *(self._coupling.key, name),
                )
                totals[name] = _unknown(spec, len(self.cells))
                continue
            totals[name] = share = self._share(frame, name, unweighted)
            if name in unedited:
                totals[name] = share[: len(unedited[name])] + unedited[name][: len(share)]
        meant = self._meaning.name if self._meaning else ""
        counted = quantities(self._read)
        if self._reach:
            self._keep_copy(self._reach)
        self._save((first, end), totals, meant, counted, unweighted)
        self._reach, self._totals, self._is_saved = (first, end), totals, True
        self._meant, self._quantities, self._unweighted = meant, counted, unweighted

    def _save(
        self,
        reach: tuple[int, int],
        totals: Mapping[str, Floats],
        meant: str,
        counted: Mapping[str, str],
        unweighted: Collection[str],
    ) -> None:
        content, self._is_saved = io.BytesIO(), False
        np.savez(
            content,
            *totals.values(),
            unweighted=np.array(sorted(unweighted), str),
            reach=np.array(reach),
            meaning=np.array(meant),
            names=np.array(list(totals)),
            quantities=np.array(list(counted.items())),
        )
        for file in self._own_files():
            for cut_short in file.parent.glob(f".{file.name}.*"):
                cut_short.unlink()
            write_whole(file, content.getvalue())
