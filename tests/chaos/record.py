"""A folder of records: one file of calls for each life of a rank, and one of faults.

Files from several machines may simply be copied together. Clock times are Unix times.
"""

import os
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

CLOCKS = 0.1
"""Seconds by which the machines' clocks may disagree."""


class Birth(Struct):
    component: str
    rank: int
    began: float
    power_cuts: int
    """How many the whole run had had."""
    variant: int
    """Lives with different variants put different values."""
    layout: int = 0
    """How often the run had been redecomposed."""
    accepts: bool = False
    """Whether it takes `lost_reads = "accept"`, because an earlier life was refused."""


class Seen(Struct):
    """A frame."""

    window: tuple[int, int]
    digest: str
    """Of all its bits."""
    stamps: tuple[float | None, float | None]
    """The least and greatest in any cell, less the offset of its level."""
    values: dict[str, bytes]
    """Of the sampled cells, as float64, with infinity where they are missing."""
    fractions: dict[str, bytes]
    totals: dict[str, tuple[int, float | None]]
    """Over all cells: how many are present, and the sum of value × fraction × area."""
    repeated: bool = False


class Call(Struct, omit_defaults=True):
    """It is written when the call begins, and again if it ends.

    A `recall` is no call of Gridlink's, but another look at the frame of an earlier get.
    """

    call: Literal["join", "put", "get", "recall", "checkpoint", "close"]
    name: str
    """An input or output. For a join, the name that the rank was given."""
    step: int
    began: float
    ended: float | None = None
    error: str = ""
    text: str = ""
    culprit: tuple[str | None, int | None] | None = None
    lost_from: int | None = None
    """The step that `DataLost` names."""
    restart: int = 0
    """`link.restart_time` afterwards, in steps."""
    next: dict[str, int] = {}
    """After a join: `link.next_time` of the output, and of inputs for which the rank asked."""
    seen: Seen | None = None
    timeout: float | None = None
    interrupts: int = 0
    """How often a signal's handler raised inside it, after which it was made again."""
    native: bool = False
    """Whether C made this put or get, by a plan. Only ranks in Python say so."""

    @property
    def returned(self):
        return self.ended is not None and not self.error


@dataclass
class Life:
    birth: Birth
    calls: list[Call]

    @property
    def join(self):
        return next((call for call in self.calls if call.call == "join" and call.returned), None)

    def made(self, kind, name=None):
        return [c for c in self.calls if c.call == kind and name in (None, c.name)]

    def __str__(self):
        return f"{self.birth.component} rank {self.birth.rank} (born {clock(self.birth.began)})"


class Fault(Struct):
    kind: str
    target: str
    began: float
    undone: float = 0.0
    settled: float = 0.0
    """When two copies of everything were back, and all ranks had moved on."""
    alone: bool = True
    copied: float = 0.0
    """In a timed failover: when `status` first showed two copies again."""
    stored: tuple[int, int] = (0, 0)
    """Once it had settled: the bytes in all brokers' memory, and in their shard files."""


class Progress(Struct):
    """Where a rank's newest life is. It is also the restart file of a rank that takes none."""

    pid: int = 0
    joined: bool = False
    step: int = -1
    reads: dict[str, int] = {}
    error: str = ""
    failed_at: float = 0.0
    closed: bool = False
    refused: bool = False


def clock(moment):
    return time.strftime("%H:%M:%S", time.localtime(moment)) + f"{moment % 1:.3f}"[1:]


def append(file, entry):
    file.write(msgspec.json.encode(entry) + b"\n")


def _lines(path):
    """A last line that a kill cut short is left out."""
    return path.read_bytes().split(b"\n")[:-1]


def begin_life(records: Path, birth: Birth):
    file = open(records / f"{birth.component}.{birth.rank}.{birth.began:.6f}.life", "ab", 0)  # noqa: SIM115
    append(file, birth)
    return file


def read_lives(records: Path):
    """Each rank's lives, oldest first."""
    lives, decode = {}, msgspec.json.Decoder(Call).decode
    for path in sorted(records.glob("*.life")):
        if lines := _lines(path):
            birth = msgspec.json.decode(lines[0], type=Birth)
            calls = {call.began: call for call in map(decode, lines[1:])}
            life = Life(birth, list(calls.values()))
            lives.setdefault((birth.component, birth.rank), []).append(life)
    return lives


def write_faults(records: Path, faults):
    (records / "faults.json").write_bytes(msgspec.json.format(msgspec.json.encode(faults)))


def read_faults(records: Path):
    return msgspec.json.decode((records / "faults.json").read_bytes(), type=list[Fault])


class ProgressFile:
    """Each life makes it anew, so a life that was replaced writes to a file that is gone."""

    def __init__(self, records: Path, component, rank):
        before = read_progress(records, component, rank)
        self.now = Progress(
            os.getpid(), step=before.step, reads=before.reads, refused=before.refused
        )
        path = records / f"{component}.{rank}.progress"
        draft = path.with_suffix(f".{os.getpid()}")
        self._descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT)
        self.write()
        draft.replace(path)

    def write(self):
        os.pwrite(self._descriptor, msgspec.json.encode(self.now).ljust(256), 0)


def read_progress(records: Path, component, rank):
    path = records / f"{component}.{rank}.progress"
    while path.exists():
        with suppress(msgspec.DecodeError):  # it was being written
            return msgspec.json.decode(path.read_bytes(), type=Progress)
    return Progress()


def read_end(records: Path):
    """The step before which the ranks stop, once that is decided."""
    with suppress(FileNotFoundError, ValueError):
        return int((records / "end").read_text())
    return None
