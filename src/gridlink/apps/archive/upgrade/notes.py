"""Reads what releases up to 0.7.0 kept in an archive in place of a manifest.

    .gridlink/INPUT.writers/CONTENT.RUN.START.STOP.TIME.HISTORY   one for each rank
    .gridlink/INPUT.writers/CONTENT.rewinds    the run's, when files were last taken back
    .gridlink/INPUT.writers/RUN.home           the id and the path of that run's folder
    .gridlink/INPUT.writers/ends               whether a file lacks the put at its end
    .gridlink/INPUT-CONTENT/LIFE.CROSSING.life   a signature, with the life's first and last read

0.6.0 wrote only the first kind and the last, and left its signatures empty.
"""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec


class Entry(NamedTuple):
    content: str
    run: str
    time: int
    history: int
    written: int
    """When, in nanoseconds."""


class Signature(NamedTuple):
    written: int
    file: Path
    life: str
    crossing: str
    reads: list[int]

    @property
    def seal(self) -> str:
        """The first seal name of the folder in which the life began."""
        return self.life.partition("-")[0] + self.crossing

    def starts_seen(self) -> list[str]:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(
                self.file.with_suffix(".seen").read_bytes(), type=_Seen
            ).starts
        return []


class _Seen(msgspec.Struct):
    starts: list[str]


def entries(writers: Path) -> list[Entry]:
    found = []
    for file in writers.glob("*"):
        with suppress(ValueError):
            content, run, *numbers = file.name.split(".")
            _, _, time, history = map(int, numbers)
            if run != "blank":
                found.append(Entry(content, run, time, history, file.stat().st_mtime_ns))
    return found


def signatures(work: Path) -> list[Signature]:
    """In the order in which they were written."""
    found = []
    for file in work.glob("[!.]*.*.life"):
        life, crossing, _ = file.name.split(".")
        reads = [int(word) for word in file.read_bytes().split() if word.isdigit()]
        found.append(Signature(file.stat().st_mtime_ns, file, life, crossing, reads))
    return sorted(found)


def heeded_rewinds(writers: Path, content: str) -> tuple[int, ...] | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        noted = (writers / f"{content}.rewinds").read_bytes()
        return msgspec.json.decode(noted, type=tuple[int, ...])
    return None


def home_of(writers: Path, run: str) -> bytes:
    """The path of that run's folder, if it was noted."""
    with suppress(FileNotFoundError):
        return (writers / f"{run}.home").read_bytes().partition(b" ")[2]
    return b""


def ends_were_open(writers: Path) -> bool | None:
    return file.read_bytes() == b"open" if (file := writers / "ends").exists() else None


def archivers(hidden: Path) -> set[str]:
    """The components of which some rank has left a sign or a position."""
    return {file.name.split(".")[-2] for file in (hidden / "positions").glob("*.*.*")}
