"""A recording of one component's inputs, as files.

    recording.json          the label
    INPUT/HASH.cells        the global indices of one rank's cells, and the grid's digest
    INPUT/HASH.frames       that rank's frames
    INPUT/sent              with a budget, what the producer sent
    history                 how many of the run's rewinds it has heeded

Frames have a fixed size and lie in order of time, so a restarted rank writes the same bytes to the
same place. Each has a checksum, so one that was torn or never written is not taken for data.
"""

import os
import shutil
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from gridlink.client.budgets import budgeted
from gridlink.client.frame import Frame
from gridlink.config.coupling import Coupling, MergedCoupling, couplings, inputs_of
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats, locate
from gridlink.plan.cell_query import BUDGET_RANK
from gridlink.plan.registration import LocalCells
from gridlink.util.durable import write_whole
from gridlink.util.exclusive import exclusively, unused
from gridlink.wire.folder import RunFolder

PARTS = ("values", "mask", "fraction")
_FORMAT = 1
_BY_UMASK = 0o666
"""A recording holds no secret, and somebody else may be the one to replay it."""


class Label(msgspec.Struct, frozen=True, kw_only=True):
    format: int
    component: str
    origin: str
    """Tells runs apart. It stays the same along a chain of jobs."""
    run: RunSpec
    digest: str = ""
    """Of `run` as it is written. The first release wrote none."""


class _Written(msgspec.Struct):
    run: msgspec.Raw


class _Cells(msgspec.Struct):
    grid: str
    index: bytes


def _damaged(file: Path) -> ConfigError:
    return ConfigError(f"{file} is damaged. Copy or record it again.")


def _read_cells(file: Path) -> _Cells:
    content = file.read_bytes()
    if xxhash.xxh3_128_hexdigest(content) != file.stem:
        raise _damaged(file)
    return msgspec.msgpack.decode(content, type=_Cells)


def read_label(path: Path) -> Label:
    try:
        content = (path / "recording.json").read_bytes()
        label = msgspec.json.decode(content, type=Label)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"{path} holds no recording ({error}). Make one with `gridlink record`."
        ) from None
    if label.format != _FORMAT:
        raise ConfigError(f"{path} is in format {label.format}. Use the release that wrote it.")
    digest = xxhash.xxh3_64_hexdigest(bytes(msgspec.json.decode(content, type=_Written).run))
    if label.digest not in ("", digest) or label.component not in label.run.components:
        raise _damaged(path / "recording.json")
    return label


def write_label(path: Path, folder: RunFolder, run: RunSpec, component: str) -> None:
    """Begin a recording, or check that the one here belongs to this run."""
    import hashlib

    identity, token = folder.manifest().identity, folder.token()
    branch = f" {identity.run}" if identity and identity.copy_of else ""  # It shares the token.
    origin = hashlib.sha256(f"recording {token}{branch}".encode()).hexdigest()
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(run))
    label = Label(format=_FORMAT, component=component, origin=origin, run=run, digest=digest)
    path.mkdir(parents=True, exist_ok=True)
    draft = path / f".{os.urandom(8).hex()}"
    write_whole(draft, msgspec.json.encode(label), _BY_UMASK)
    try:
        os.link(draft, path / "recording.json")  # unlike a rename, the first stands
    except FileExistsError:
        found = read_label(path)
        if (found.component, found.origin) != (component, origin):
            whose = "another run" if found.origin != origin else found.component
            raise ConfigError(
                f"{path} holds a recording of {whose}. Remove it, or record into another folder."
            ) from None
        if _layouts(found.run, component) != _layouts(run, component):
            raise ConfigError(
                f"{path} was begun before the inputs of {component} were edited. Record into "
                "another folder."
            ) from None
        if _budgets(found.run, component) != _budgets(run, component):
            raise ConfigError(
                f"{path} was begun before the run gained `vectors` or `extensive`, which change "
                "its budgets. Record into another folder."
            ) from None
        if found.run.end != run.end or (found.run.history or 0) < (run.history or 0):
            write_whole(path / "recording.json", msgspec.json.encode(label), _BY_UMASK)
    finally:
        draft.unlink()


def _layouts(run: RunSpec, component: str) -> dict[str, object]:
    return {
        name: (frame_layout(each, 1), {n: spec.units for n, spec in each.fields.items()})
        for name, each in inputs_of(run.components, component).items()
    }


def _budgets(run: RunSpec, component: str) -> set[tuple[str, str, bool]]:
    inputs = (
        each for each in couplings(run.components, False).values() if each.consumer == component
    )
    return {(each.name, n, bool(f.extensive)) for each in inputs for n, f in budgeted(each).items()}


def take_back(root: Path, inputs: Iterable[Coupling], rewinds: Sequence[int]) -> None:
    """Move the frames that the run's rewinds have abandoned to `rewound/`."""
    with exclusively(root / ".lock"):
        note = root / "history"
        heeded = note.read_bytes() if note.exists() else b"0"
        if not (heeded.isdigit() and len(heeded) < 19):
            raise _damaged(note)
        if not (unheeded := rewinds[int(heeded) :]):
            return
        for coupling in inputs:
            reels: list[Reel] = [Sent(root, coupling)] if coupling.input.budget else []
            reels += Track.every(root, coupling)
            for part in coupling.parts.values() if isinstance(coupling, MergedCoupling) else ():
                reels += Track.every(root, part)
            for reel in reels:
                folder = root / "rewound" / reel.path.parent.name
                reel.cut_off(coupling.first_forgotten(min(unheeded)), folder)
        write_whole(note, b"%d" % len(rewinds), _BY_UMASK)


class Reel:
    """A file with a record of one layout for each read."""

    def __init__(self, path: Path, coupling: Coupling, layout: np.dtype[np.void]) -> None:
        self.path, self.layout = path, layout
        self._every = coupling.input.every

    def store(self, t: int, record: NDArray[np.void]) -> None:
        content = record.tobytes()
        with self.path.open("r+b") as file:
            file.seek(self._offset(t))
            file.write(xxhash.xxh3_64_digest(content, t))
            file.write(content)

    def read(self, t: int) -> NDArray[np.void] | None:
        """None if the record is not in the file, or is damaged."""
        try:
            with self.path.open("rb") as file:
                file.seek(self._offset(t))
                checksum, content = file.read(8), file.read(self.layout.itemsize)
        except FileNotFoundError:
            return None
        if checksum != xxhash.xxh3_64_digest(content, t):
            return None
        return np.frombuffer(content, self.layout).reshape(())

    def reaches(self, t: int) -> bool:
        """Whether the file is long enough to hold the record at `t`."""
        return self.path.exists() and self.path.stat().st_size >= self._offset(t + self._every)

    def cut_off(self, t: int, folder: Path) -> None:
        """Move the records from `t` on to a file in `folder`, at the same offsets."""
        offset = self._offset(t)
        if self.path.exists() and self.path.stat().st_size > offset:
            folder.mkdir(parents=True, exist_ok=True)
            with self.path.open("r+b") as file, unused(folder / self.path.name).open("wb") as rest:
                file.seek(rest.seek(offset))
                shutil.copyfileobj(file, rest)
                file.truncate(offset)
                os.fsync(file.fileno())

    def sync(self) -> None:
        with self.path.open("rb") as file:
            os.fsync(file.fileno())

    def _offset(self, t: int) -> int:
        return t // self._every * (8 + self.layout.itemsize)


class Track(Reel):
    """The frames of one input on one set of cells."""

    def __init__(self, path: Path, coupling: Coupling, index: NDArray[np.int64]) -> None:
        super().__init__(path, coupling, frame_layout(coupling, index.size))
        self.index = index

    @classmethod
    def create(cls, root: Path, coupling: Coupling, share: LocalCells) -> "Track":
        index = share.cells.index[share.places.ravel()].astype("<i8")
        content = msgspec.msgpack.encode(_Cells(share.digest, index.tobytes()))
        path = root / coupling.name / f"{xxhash.xxh3_128_hexdigest(content)}.frames"
        path.parent.mkdir(exist_ok=True)
        path.touch()
        write_whole(path.with_suffix(".cells"), content, _BY_UMASK)
        return cls(path, coupling, index)

    @classmethod
    def every(cls, root: Path, coupling: Coupling) -> Iterator["Track"]:
        for path in (root / coupling.name).glob("*.cells"):
            index = np.frombuffer(_read_cells(path).index, "<i8")
            yield cls(path.with_suffix(".frames"), coupling, index)

    @classmethod
    def find(cls, root: Path, coupling: Coupling, share: LocalCells) -> list["Track"]:
        """Those that hold any of a rank's cells, the closest match first."""
        found = []
        for path in sorted((root / coupling.name).glob("*.cells")):
            header = _read_cells(path)
            if header.grid != share.digest:
                raise ConfigError(
                    f'"{coupling.name}" was recorded on another grid or mask than this one.'
                )
            index = np.frombuffer(header.index, "<i8")
            if shared := int(locate(share.cells.index, index)[1].sum()):
                track = cls(path.with_suffix(".frames"), coupling, index)
                found.append((shared / index.size, track))
        return [track for _, track in sorted(found, key=lambda pair: -pair[0])]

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


class Sent(Reel):
    """One input's integrals sent. The others follow from the frames, on any decomposition."""

    def __init__(self, root: Path, coupling: Coupling) -> None:
        planes = [(name, "f8", (spec.levels or 1,)) for name, spec in budgeted(coupling).items()]
        super().__init__(root / coupling.name / "sent", coupling, np.dtype(sorted(planes)))

    def write(self, frame: Frame) -> None:
        stored = np.zeros((), self.layout)
        for name in self.layout.names or ():
            stored[name] = frame.budget(name).sent if name in frame else np.nan
        self.store(frame.time, stored)

    def share(self, t: int, rank: int) -> dict[str, Floats]:
        """NaN stands for what is damaged, or was never recorded."""
        stored = self.read(t) if rank == BUDGET_RANK else np.zeros((), self.layout)
        return {
            name: np.full(self.layout[name].shape, np.nan if stored is None else stored[name])
            for name in self.layout.names or ()
        }


def frame_layout(coupling: Coupling, cells: int) -> np.dtype[np.void]:
    """For each field its values, mask and fraction, shaped (levels, cells)."""
    fields = []
    for name, spec in sorted(coupling.fields.items()):
        shape = (spec.levels or 1, cells)
        parts = [("values", spec.dtype, shape), ("mask", "?", shape), ("fraction", "f8", shape)]
        fields.append((name, parts))
    return np.dtype(fields)
