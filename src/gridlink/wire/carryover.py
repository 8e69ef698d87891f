"""What the ranks of an old decomposition leave to those of the next.

The run folder has a *carryover* for each component, and one for each of its old ranks. A new rank
cuts its own from those, and sends it with its `Join`.
"""

import zlib
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from gridlink.config.coupling import Coupling
from gridlink.config.spec import ComponentSpec, OutputSpec, RunSpec
from gridlink.config.times.periods import due_times, round_up
from gridlink.errors import DataLost
from gridlink.grids.arrays import Ints
from gridlink.util.durable import write_whole
from gridlink.wire.body import Body, Buffer
from gridlink.wire.messages import Time

T = TypeVar("T")

COMPONENT_FILE = "bequest"
"""The file's name. Those of the old ranks are their numbers."""
UNCHECKED = bytes(8)
"""Stands for the digest of a step that cannot be compared with its replay."""
_DIGEST = 16
_COPY = ".copy"
Position = tuple[Time, Time, Time]
"""A cursor's `kept`, `unread` and `reach`."""


class KeptFeed(Struct):
    floor: Time
    reads: dict[Time, memoryview] = {}
    totals: dict[Time, memoryview] = {}
    """The part-filled total, if there is one, by its last put."""
    grafts: dict[Time, memoryview] = {}
    cuts: dict[Time, "KeptFeed"] = {}
    whole_from: Time = 0
    """Reads before this lack the cells of some old rank, which had released them."""
    paired_from: dict[str, Time] = {}
    """For each vector that the input has gained, the first read whose window began with it."""
    partial: bool = False
    """Whether this copy for a cut has invalid cells in place of some that nobody read."""

    def saved_reads(self, coupling: Coupling) -> list[int]:
        """Whole or part-filled."""
        return [*self.reads, *(coupling.round_up(put + coupling.input.lag) for put in self.totals)]

    def reach_back(self, coupling: Coupling, floor: int, unput: int) -> None:
        """Name the released reads from `floor` too. A new rank gives them only invalid cells."""
        if floor >= self.floor:
            return
        last_put, blank = unput - coupling.output.every, memoryview(b"")
        reads = due_times(coupling.input.every, floor, min(self.floor, coupling.first_from(unput)))
        whole = [read for read in reads if coupling.window(read)[1] <= last_put]
        self.reads = dict.fromkeys(whole, blank) | self.reads
        if len(whole) < len(reads):
            self.totals = {last_put: blank}
        self.floor, self.whole_from = floor, max(self.whole_from, self.floor)


class KeptStream(Struct):
    next: Time
    digests: bytes
    feeds: dict[str, KeptFeed]
    lost: dict[Time, bytes] = {}
    """The digests of the later puts that a power cut has taken."""


class RankPosition(Struct):
    """Where all of a component's ranks go on from."""

    cursors: dict[str, Position]
    checkpoint: Time
    time: Time | None
    has_closed: bool
    recovered: bool
    history: int = 0
    uncompared: bool = False
    """It does not restart exactly, and will put steps anew that are no longer there to compare."""
    early: dict[str, Time] = {}
    """By input: the read after the last that every rank has had from the `initial` file."""
    finished: dict[str, Time] = {}
    """By input: every rank has closed after making the reads before this."""
    offered: dict[str, Time] = {}
    """By input: some rank may have got the reads before this."""
    finished_early: dict[str, Time] = {}
    """By input: every rank has closed after making the gets between puts before this."""
    traced: dict[str, tuple[Time, int]] = {}
    """By input: the least `Cursor.traced` of its ranks, and a number that nothing reads."""
    withheld: dict[str, Time] = {}
    """By output: the first saved put that some rank's shard was withholding."""


class RankCarryover(Struct):
    registration: memoryview
    standing: RankPosition
    streams: dict[str, KeptStream]
    ahead: dict[str, KeptStream] = {}
    """Whole, the outputs in which it had put more than others, for a rank with its very cells."""
    with_seams: memoryview | None = None
    """A new rank's registration, with what the plans of its saved steps need."""


class OwnCursors(Struct):
    """Where one rank goes on from instead, if it keeps its cells."""

    registration: bytes
    """Its digest."""
    cursors: dict[str, Position]
    finished: dict[str, Time] = {}
    offered: dict[str, Time] = {}


class ComponentCarryover(Struct):
    standing: RankPosition
    streams: dict[str, KeptStream]
    """What every new rank has to cut, with the bytes left empty."""
    digests: dict[str, str]
    """Of each grid."""
    owners: dict[str, bytes]
    """For each cell of each grid, the rank that put it, or else one that had it, or -1."""
    own: dict[int, OwnCursors] = {}
    uneven: list[str] = []
    """The inputs of which some reads are kept only for the cells of the ranks that lack them."""
    components: dict[str, ComponentSpec] = {}
    """As they were when it was written. The run file may have been edited since."""
    files: dict[int, bytes] = {}
    """The digest of each old rank's file. An earlier release noted none."""
    furthest: dict[str, Time] = {}
    """For each output in which some rank is ahead, the first step that no rank had put."""
    goes_on: Time | None = None
    """The time from which its new outputs are put. An earlier release did not say."""
    origins: dict[str, dict[Time, Time]] | None = None
    """For each coupling whose times have changed, the old read that each kept one is made of.

    `streams` has the new times. With None, it may have couplings that later edits have replaced.
    """
    remasks: bool = False
    """Whether its ranks may join with other masks."""
    fixed_masks: dict[str, tuple[str, bool]] = {}
    """By grid, why its mask must stay nonetheless, and whether a rewind ends that."""
    whole_from: dict[str, Time] = {}
    """By input, the first read for a rank that has gained cells, or has another mask."""

    def has_output(self, component: str, name: str, output: OutputSpec) -> bool:
        if self.origins is not None:
            return name in self.streams
        old = self.components[component].outputs.get(name) if self.components else output
        return old is not None and (old.every, old.grid) == (output.every, output.grid)

    def beginning_of(self, spec: ComponentSpec, output: OutputSpec) -> int:
        """Of an output that an edit has added."""
        nexts = [stream.next for stream in self.streams.values()]
        time = min(nexts, default=self.standing.time or 0)
        time = self.standing.checkpoint if spec.checkpoint_every else time
        return first_put(output, time if self.goes_on is None else self.goes_on)

    def must_compare(self, history: int) -> bool:
        """Whether the puts that a power cut took are still this history's, and stay so."""
        return history <= self.standing.history and not self.standing.uncompared

    def owners_of(self, grid: str) -> Ints:
        return np.frombuffer(zlib.decompress(self.owners[grid]), np.int32)


def first_put(output: OutputSpec, goes_on: int) -> int:
    """A new output begins where its component goes on from."""
    time = max(goes_on, output.begin)
    return round_up(output.every, time)


def buffer(view: memoryview) -> Buffer:
    return np.frombuffer(view, np.uint8)


def decode(body: Buffer) -> RankCarryover:
    """It holds views of the body."""
    return msgspec.msgpack.decode(body.data, type=RankCarryover)


def save(path: Path, content: RankCarryover | ComponentCarryover) -> bytes:
    """Twice, as every saved step is. Gives its digest."""
    encoded = msgspec.msgpack.encode(content)
    digest = Body.of(encoded).digest
    for copy in path, path.with_suffix(_COPY):
        write_whole(copy, digest + encoded)
    return digest


def load_component(place: Path, run: RunSpec, component: str) -> ComponentCarryover:
    """The run names it by its digest, as it names the files of the old ranks."""
    digest = bytes.fromhex((run.carryovers or {}).get(component, ""))
    return load(place / COMPONENT_FILE, ComponentCarryover, digest)


def load(path: Path, kind: type[T], digest: bytes | None = None) -> T:
    try:
        return _load(path, kind, digest)
    except DataLost:
        with suppress(DataLost):
            return _load(path.with_suffix(_COPY), kind, digest)
        raise


def _load(path: Path, kind: type[T], digest: bytes | None) -> T:
    try:
        stored = np.memmap(path, np.uint8, "r")
        if Body(stored[_DIGEST:]).digest != stored[:_DIGEST].tobytes():
            raise ValueError("it is damaged")
        if digest and digest != stored[:_DIGEST].tobytes():
            raise ValueError("it is another rank's or component's, or from another run or job")
        return msgspec.msgpack.decode(stored[_DIGEST:].data, type=kind)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise unreadable(path, error) from None


def uncomparable(component: str, output: str, stream: KeptStream, change: str) -> str:
    return (
        f'a power cut took {component}\'s put of "{output}" at t={max(stream.lost)}, which others '
        f"may have read, and {change} its replay could not be compared with it. First run it as it "
        "was past that put, or go back with `gridlink rewind`."
    )


def unreadable(path: Path, cause: object) -> DataLost:
    return DataLost(
        f"cannot read {path}, which has steps of the last decomposition: {cause}. "
        "Restore it from a copy."
    )
