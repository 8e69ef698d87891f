"""A recording of one component's inputs, as files.

    recording.json          the label
    .gridlink/manifest/     which starts of the run wrote the frames, and which holds them
    INPUT/HASH.cells        the global indices of one rank's cells, and the grid's digest
    INPUT/HASH.frames       that rank's frames. Each further GiB is in HASH.frames.N
    INPUT/HASH.sourceless   a bit for each of those cells, set if no producer cell reached it
    INPUT+counted/          with a budget of extremes, the shares of the cells that counted in it
    INPUT+coverage@T/       the coverage for the reads from T on
    INPUT/sent              with a budget, what the producer sent
    INPUT/received-RANK     with a budget, what that rank received
    INPUT/windows           the first and last put in each read

Frames have a fixed size and lie in order of time, so a restarted rank writes the same bytes to the
same place. Each has a checksum, so one that was torn, misplaced or never written is not taken for
data.
"""

import os
import shutil
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from gridlink.client.frame import Budget, Frame
from gridlink.client.getting.budgets import budgeted
from gridlink.client.offline.recording import BY_UMASK, damaged, read_label
from gridlink.config.coupling import Coupling, MergedCoupling
from gridlink.config.times.periods import count_due, round_up
from gridlink.errors import ConfigError, DataLost
from gridlink.grids.arrays import Bools, Floats, Ints, locate
from gridlink.grids.cells import Cells
from gridlink.plan import codec
from gridlink.plan.cell_query import BUDGET_RANK
from gridlink.plan.field_groups import field_groups
from gridlink.plan.registration import LocalCells
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.exclusive import exclusively, unused
from gridlink.util.fence import in_place

PARTS = ("values", "mask", "fraction")
_FILE_BYTES = 1 << 30
"""A recording may begin late in a run, and file systems limit even a sparse file's length."""


class _Cells(msgspec.Struct, omit_defaults=True):
    grid: str
    index: bytes
    geometry: bytes = b""
    """If the rank knew only its own cells, so that the grid's digest is of its shape alone."""


def _read_cells(file: Path) -> _Cells:
    content = file.read_bytes()
    if xxhash.xxh3_128_hexdigest(content) != file.stem:
        raise damaged(file)
    return msgspec.msgpack.decode(content, type=_Cells)


def _geometry(header: _Cells) -> Cells | None:
    return codec.decode(header.geometry, Cells) if header.geometry else None


def _differing(theirs: Cells | None, own: Cells) -> Bools:
    """For each of our cells, whether they have it with other corners or another mask."""
    differs = np.zeros(len(own), bool)
    if theirs is not None:
        _, here, there = np.intersect1d(own.index, theirs.index, return_indices=True)
        differs[here] = True
        if len(here) and _kind(own) == _kind(theirs):
            _, (ours, others) = Cells.versions([own.take(here), theirs.take(there)])
            differs[here] = ours != others
    return differs


def _kind(cells: Cells) -> list[bool]:
    extras = cells.lon_centres, cells.model_area, cells.angle
    return [cells.rectilinear, cells.boxed, *(each is None for each in extras)]


def of_counted(coupling: Coupling) -> Coupling | None:
    """For the tracks of what counted in a budget, if a frame's fractions do not say that."""
    if not (
        coupling.input.budget and any(each.budgeted_extreme for each in field_groups(coupling))
    ):
        return None
    return msgspec.structs.replace(coupling, name=f"{coupling.name}+counted")


def coverages(root: Path, name: str) -> dict[int, Path]:
    """An input's, by the read from which each holds. A stored one may hold for all."""
    found = {-1: root / f"{name}+coverage"} if (root / f"{name}+coverage").exists() else {}
    return found | {int(p.name.rpartition("@")[2]): p for p in root.glob(f"{name}+coverage@*")}


def end_of_frames(root: Path, coupling: Coupling) -> int:
    """The time of the read after the last that any rank has recorded."""
    return max((track.end() for track in Track.every(root, coupling)), default=0)


def first_replaced(root: Path, coupling: Coupling, since: int) -> int | None:
    """The first read that has moved to `rewound/` since that moment, in nanoseconds."""
    reads = [read for track in Track.every(root, coupling) for read in track.cuts_since(since)]
    return min(reads, default=None)


def replacements(root: Path, coupling: Coupling) -> Counter[int]:
    """For each read, how often any track's frames have moved to `rewound/` from that one on."""
    found = Counter[int]()
    for track in Track.every(root, coupling):
        found |= Counter(track.cuts_since(0))
    return found


def take_back(root: Path, coupling: Coupling, first: int) -> None:
    """Move an input's frames from that time on to `rewound/`."""
    files: list[RecordingFile] = [Sent(root, coupling)] if coupling.input.budget else []
    files += Received.every(root, coupling)
    files += Track.every(root, coupling)
    for part in coupling.parts.values() if isinstance(coupling, MergedCoupling) else ():
        files += Track.every(root, part)
    if counted := of_counted(coupling):
        files += Track.every(root, counted)
    first = max(first, coupling.round_up(read_label(root).begin))
    for file in files:
        file.cut_off(first)


def take_back_coverages(root: Path, coupling: Coupling, time: int) -> None:
    """Those of the jobs that began after this time."""
    for part in coupling.each_part():
        for since, folder in coverages(root, part.name).items():
            if since > time:
                _set_aside(folder)


def _set_aside(folder: Path) -> None:
    make_folder(rewound := folder.parent / "rewound")
    folder.rename(unused(rewound / folder.name))


class RecordingFile:
    """Files with a record of one layout for each read."""

    def __init__(self, path: Path, coupling: Coupling, layout: np.dtype[np.void]) -> None:
        self.path, self.layout, self._root = path, layout, path.parent.parent
        self._every, self._size = coupling.input.every, 8 + layout.itemsize
        self.before_cut: Callable[[int], None] = lambda _: None
        """Is given the time from which `store` is about to replace records. It may refuse."""
        label = read_label(self._root)
        self._begin, self._per_file, self._owner = label.begin, 1 << 63, ""
        if label.format > 1:
            self._per_file = max(1, _FILE_BYTES // self._size)
            self._owner = f"{label.origin} {path.parent.name}/{path.name}"

    def store(self, t: int, record: NDArray[np.void]) -> None:
        """Return once it is on disk: the brokers may free a read as soon as the next is made."""
        content = record.tobytes()
        if self._abandoned(t, record):
            # The run has gone back with no rewind, as to a backup. What follows is not its future.
            self.before_cut(t)
            with exclusively(self._root / ".lock"):
                for abandoned in self._abandoned(t, record):
                    abandoned.cut_off(t)
        number, offset = self._place(t)
        path, flags = self._file(number), os.O_WRONLY | os.O_CREAT
        with in_place(path), open(os.open(path, flags, BY_UMASK), "wb") as file:
            if not file.seek(0, os.SEEK_END):  # It may be new.
                sync_folder(self.path.parent)
            file.seek(offset)
            file.write(self._checksum(t, content))
            file.write(content)
            file.flush()
            os.fsync(file.fileno())

    def read(self, t: int) -> NDArray[np.void] | None:
        """None if the record is not in the file, or is damaged."""
        number, offset = self._place(t)
        try:
            with self._file(number).open("rb") as file:
                file.seek(offset)
                checksum, content = file.read(8), file.read(self.layout.itemsize)
        except FileNotFoundError:
            return None
        if checksum != self._checksum(t, content):
            return None
        return np.ndarray((), self.layout, content)

    def reaches(self, t: int) -> bool:
        """Whether the files are long enough to hold the record at `t`."""
        number, offset = self._place(t)
        ends = ((k, length) for k, length in self._lengths().items() if length)
        return any(end >= (number, offset + self._size) for end in ends)

    def end(self) -> int:
        """The time of the first record that the files do not reach."""
        lengths = self._lengths().items()
        counts = (number * self._per_file + size // self._size for number, size in lengths if size)
        return round_up(self._every, self._begin) + max(counts, default=0) * self._every

    def cut_off(self, t: int) -> None:
        """Move the records from `t` on to files in `rewound/`, at the same offsets."""
        first, folder = self._place(t), self._root / "rewound" / self.path.parent.name
        for number, length in sorted(self._lengths().items(), reverse=True):
            path, offset = self._file(number), first[1] if number == first[0] else 0
            if number >= first[0] and length > offset:
                make_folder(folder)
                with (
                    in_place(path),
                    path.open("r+b") as file,
                    unused(folder / path.name).open("wb") as rest,
                ):
                    file.seek(rest.seek(offset))
                    shutil.copyfileobj(file, rest)
                    rest.flush()
                    os.fsync(rest.fileno())
                    sync_folder(folder)
                    file.truncate(offset)
                    os.fsync(file.fileno())

    def cuts_since(self, moment: int) -> Iterator[int]:
        """The time of the first record in each file that `cut_off` has written since then."""
        for path in (self._root / "rewound" / self.path.parent.name).glob(f"{self.path.stem}.*"):
            if path.stat().st_mtime_ns >= moment:
                count = int(path.suffix[1:]) * self._per_file if path.suffix[1:].isdecimal() else 0
                with path.open("rb") as file:
                    while (record := file.read(self._size)) and not record.strip(b"\0"):
                        count += 1
                if record:
                    yield round_up(self._every, self._begin) + count * self._every

    def _abandoned(self, t: int, record: NDArray[np.void]) -> list["RecordingFile"]:
        """Those that have another history than this record's, from `t` on."""
        found = self.read(t)
        return [self] if found is not None and found.tobytes() != record.tobytes() else []

    def _checksum(self, t: int, content: bytes) -> bytes:
        seed = xxhash.xxh3_64_intdigest(self._owner.encode(), t) if self._owner else t
        return xxhash.xxh3_64_digest(content, seed)

    def _place(self, t: int) -> tuple[int, int]:
        """The number of the file that has the record, and its offset there."""
        number, place = divmod(count_due(self._every, self._begin, t), self._per_file)
        return number, place * self._size

    def _file(self, number: int) -> Path:
        return self.path.with_name(f"{self.path.name}.{number}") if number else self.path

    def _lengths(self) -> dict[int, int]:
        later = (file.suffix[1:] for file in self.path.parent.glob(f"{self.path.name}.*"))
        numbers = [0] * self.path.exists() + [int(text) for text in later if text.isdecimal()]
        return {number: self._file(number).stat().st_size for number in numbers}


class Track(RecordingFile):
    """The frames of one input on one set of cells."""

    def __init__(self, path: Path, coupling: Coupling, index: NDArray[np.int64]) -> None:
        super().__init__(path, coupling, frame_layout(coupling, index.size))
        self.index = index
        self._overlaps: list[tuple[Track, Ints, Ints]] = []
        """Other tracks with some of these cells, and their places here and there."""

    @classmethod
    def create(cls, root: Path, coupling: Coupling, share: LocalCells) -> "Track":
        index = share.cells.index[share.places.ravel()].astype("<i8")
        geometry = codec.encode(share.cells) if share.partial else b""
        content = msgspec.msgpack.encode(_Cells(share.digest, index.tobytes(), geometry))
        path = root / coupling.name / f"{xxhash.xxh3_128_hexdigest(content)}.frames"
        path.parent.mkdir(exist_ok=True)
        sync_folder(root)
        headers = {}
        for file in path.parent.glob("*.cells"):
            with suppress(ConfigError):  # A replay reports the damage.
                headers[file] = _read_cells(file)
        if any(header.grid != share.digest for header in headers.values()):
            raise ConfigError(
                f'{os.path.normpath(root)} has "{coupling.name}" on another grid or mask, and no '
                "replay could read both. Record into another folder."
            )
        write_whole(path.with_suffix(".cells"), content, BY_UMASK)
        track = cls(path, coupling, index)
        for file, header in headers.items():
            cells = np.frombuffer(header.index, "<i8")
            _, ours, theirs = np.intersect1d(index, cells, return_indices=True)
            is_other = len(ours) and file.stem != path.stem
            if is_other and not _differing(_geometry(header), share.cells).any():
                other = cls(file.with_suffix(".frames"), coupling, cells)
                track._overlaps.append((other, ours, theirs))
        return track

    @classmethod
    def every(cls, root: Path, coupling: Coupling) -> Iterator["Track"]:
        for path in (root / coupling.name).glob("*.cells"):
            index = np.frombuffer(_read_cells(path).index, "<i8")
            yield cls(path.with_suffix(".frames"), coupling, index)

    @classmethod
    def find(cls, root: Path, coupling: Coupling, share: LocalCells) -> list[tuple["Track", Bools]]:
        """Those that hold any of a rank's cells, the closest match first, with the cells they give.

        A halo's copy of a cell may differ from its owner's. It then gives only an equal copy, or
        else, if it is unmasked, a halo cell that no rank recorded in just that form.
        """
        own, found = share.cells, []
        refusal = ConfigError(
            f'"{coupling.name}" was recorded on another grid or mask than this one.'
        )
        recorded, equalled = np.zeros((2, len(own)), bool)
        for path in sorted((root / coupling.name).glob("*.cells")):
            if (header := _read_cells(path)).grid != share.digest:
                raise refusal
            index = np.frombuffer(header.index, "<i8")
            if (has := np.isin(own.index, index)).any():
                theirs = _geometry(header)
                equal = has & ~_differing(theirs, own)
                unmasked = has if theirs is None else np.isin(own.index, theirs.unmasked().index)
                recorded, equalled = recorded | has, equalled | equal
                found.append((cls(path.with_suffix(".frames"), coupling, index), equal, unmasked))
        if (recorded & ~equalled)[share.places.ravel()[share.owned]].any():
            raise refusal
        found.sort(key=lambda each: -locate(own.index, each[0].index)[1].mean())
        return [(track, equal | (unmasked & ~equalled)) for track, equal, unmasked in found]

    def sourceless(self) -> Bools | None:
        """For each cell, unless the recording is too old to have noted that."""
        try:
            bits = np.frombuffer(self.path.with_suffix(".sourceless").read_bytes(), np.uint8)
        except FileNotFoundError:
            return None
        return np.unpackbits(bits, count=self.index.size).astype(bool)

    def has_fraction(self, times: Iterable[int]) -> bool:
        """Whether any cell has one in any of these frames, which shows that it has sources."""
        frames = (frame for frame in map(self.read, times) if frame is not None)
        names = self.layout.names or ()
        return any((frame[name]["fraction"] > 0).any() for frame in frames for name in names)

    def note_sources(self, reached: Bools) -> None:
        write_whole(self.path.with_suffix(".sourceless"), np.packbits(~reached).tobytes(), BY_UMASK)

    def write(self, frame: Frame) -> None:
        stored = np.zeros((), self.layout)
        for name in self.layout.names or ():
            if name not in frame:  # It begins before the edit that added this field.
                stored[name] = np.nan, True, np.nan
                continue
            field = frame[name]
            parts = field.data, np.ma.getmaskarray(field), frame.fraction(name)
            for into, part in zip(PARTS, parts, strict=True):
                stored[name][into] = part.reshape(stored[name][into].shape)
        self.store(frame.time, stored)

    def _abandoned(self, t: int, record: NDArray[np.void]) -> list[RecordingFile]:
        """The other history may have had other ranks, or gained them after `t`."""
        contradicted, later = super()._abandoned(t, record), []
        for track, ours, theirs in self._overlaps:
            goes_on = track.reaches(t + self._every)  # First, since its rank may be writing.
            if (found := track.read(t)) is None:
                later += [track] * goes_on
            elif _values(found, theirs) != _values(record, ours):
                contradicted.append(track)
        return [*contradicted, *later] if contradicted else []


class CountedTrack(Track):
    """In place of its fractions, each field has the shares that counted in its budget."""

    def write(self, frame: Frame) -> None:
        def share(name: str) -> Floats:
            return frame._counted[name]() if name in frame._counted else frame.fraction(name)

        super().write(Frame(frame.time, frame.window, dict(frame), share))


def recorded_cells(root: Path, coupling: Coupling) -> Ints:
    """The global indices of all the cells that any rank has recorded."""
    return np.concatenate([np.zeros(0, int), *(each.index for each in Track.every(root, coupling))])


def recorded_geometry(root: Path, coupling: Coupling) -> Cells | None:
    """The unmasked cells of ranks that each gave their own corners. None if some are lacking."""
    paths = sorted((root / coupling.name).glob("*.cells"))
    parts = [cells.unmasked() for p in paths if (cells := _geometry(_read_cells(p))) is not None]
    return Cells.merge(parts) if parts and len(parts) == len(paths) else None


def _values(record: NDArray[np.void], places: Ints) -> list[bytes]:
    """The masks of some cells, and the values that those leave."""
    found = []
    for name in record.dtype.names or ():
        values, mask = record[name]["values"][:, places], record[name]["mask"][:, places]
        found += [mask.tobytes(), values[~mask].tobytes()]
    return found


class Sent(RecordingFile):
    """One input's integrals sent."""

    def __init__(self, root: Path, coupling: Coupling) -> None:
        super().__init__(root / coupling.name / "sent", coupling, _budget_planes(coupling))
        self._first, self._producer = coupling.first, coupling.producer

    def write(self, frame: Frame) -> None:
        if frame.time < self._first:  # An `initial` file sent just what was received.
            return
        stored = np.zeros((), self.layout)
        for name in self.layout.names or ():
            stored[name] = frame.budget(name).sent if name in frame else np.nan
        self.store(frame.time, stored)

    def share(self, t: int, rank: int) -> dict[str, Floats]:
        """NaN stands for what was never recorded."""
        stored = self.read(t) if rank == BUDGET_RANK else np.zeros((), self.layout)
        if stored is None and self.reaches(t):
            raise DataLost(
                f"The budget at t={t} is damaged in {self.path}.", self._producer, time=t
            )
        return {
            name: np.full(self.layout[name].shape, np.nan if stored is None else stored[name])
            for name in self.layout.names or ()
        }


class Received(RecordingFile):
    """One rank's share of an input's integrals received."""

    class Share(NamedTuple):
        ranks: int
        """How many the component had at that read."""
        cells: int
        """The digest of the rank's cells."""
        integrals: dict[str, Floats]

    def __init__(self, root: Path, coupling: Coupling, rank: int) -> None:
        layout = [("ranks", "<i8"), ("cells", "<u8"), ("integrals", _budget_planes(coupling))]
        super().__init__(root / coupling.name / f"received-{rank}", coupling, np.dtype(layout))

    @classmethod
    def every(cls, root: Path, coupling: Coupling) -> list["Received"]:
        names = {file.stem for file in (root / coupling.name).glob("received-*")}
        ranks = (name.removeprefix("received-") for name in names)
        return [cls(root, coupling, int(rank)) for rank in ranks if rank.isdecimal()]

    @staticmethod
    def digest(share: LocalCells) -> int:
        index = share.cells.index[share.places.ravel()].astype("<i8")
        return xxhash.xxh3_64_intdigest(index.tobytes())

    def write(self, ranks: int, cells: int, t: int, budgets: Mapping[str, Budget]) -> None:
        stored = np.zeros((), self.layout)
        stored["ranks"], stored["cells"] = ranks, cells
        for name in self.layout["integrals"].names or ():
            stored["integrals"][name] = budgets[name].received if name in budgets else np.nan
        self.store(t, stored)

    def at(self, t: int) -> Share | None:
        if (stored := self.read(t)) is None:
            return None
        names = self.layout["integrals"].names or ()
        integrals = {name: stored["integrals"][name].copy() for name in names}
        return self.Share(int(stored["ranks"]), int(stored["cells"]), integrals)


class Windows(RecordingFile):
    """One input's. Around an edit of periods, no one run file tells them."""

    def __init__(self, root: Path, coupling: Coupling) -> None:
        super().__init__(root / coupling.name / "windows", coupling, np.dtype([("puts", "<i8", 2)]))
        self._coupling = coupling

    def write(self, frame: Frame) -> None:
        self.store(frame.time, np.array((frame.window,), self.layout))

    def at(self, t: int) -> tuple[int, int]:
        """A stored recording may have none."""
        if (stored := self.read(t)) is not None:
            return int(stored["puts"][0]), int(stored["puts"][1])
        number, offset = self._place(t)
        with suppress(FileNotFoundError), self._file(number).open("rb") as file:
            if any(os.pread(file.fileno(), self._size, offset)):
                text = f"The window at t={t} is damaged in {self.path}."
                raise DataLost(text, self._coupling.producer, time=t)
        return self._coupling.window(t)

    def _abandoned(self, t: int, record: NDArray[np.void]) -> list[RecordingFile]:
        """A window counts only with its frame."""
        return []


def _budget_planes(coupling: Coupling) -> np.dtype[np.void]:
    """An integral for each level of each field that has a budget."""
    specs = sorted(budgeted(coupling).items())
    return np.dtype([(name, "f8", (spec.levels or 1,)) for name, spec in specs])


def frame_layout(coupling: Coupling, cells: int) -> np.dtype[np.void]:
    """For each field its values, mask and fraction, shaped (levels, cells)."""
    fields = []
    for name, spec in sorted(coupling.fields.items()):
        shape = (spec.planes, cells)
        parts = [("values", spec.dtype, shape), ("mask", "?", shape), ("fraction", "f8", shape)]
        fields.append((name, parts))
    return np.dtype(fields)
