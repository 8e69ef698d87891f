"""The links that `join` gives under `gridlink record` and `gridlink replay`."""

import os
import threading
import time as clock
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path
from typing import Any

import numpy as np

from gridlink.client.calls.turns import seconds_of
from gridlink.client.frame import Budget, Deliver, Frame, Keep, Out, unchanged
from gridlink.client.link import Link, Receipt
from gridlink.client.model_time import model_time
from gridlink.client.net.discovery import REPLAY_FROM, find_rank, launched_processes
from gridlink.client.offline.initial_budgets import LateBudgets
from gridlink.client.offline.merges import (
    MergedPlayback,
    PartTrack,
    record_coverage,
    recorded_coverage,
)
from gridlink.client.offline.playback import Playback
from gridlink.client.offline.recording import follow_edits, read_label, write_label
from gridlink.client.offline.recording_file import (
    CountedTrack,
    Received,
    Sent,
    Track,
    Windows,
    end_of_frames,
    of_counted,
)
from gridlink.client.offline.recording_manifest import PASSES, hold_input
from gridlink.client.offline.repeated_cells import RepeatedCells, Seat
from gridlink.client.out.arrays import OutArrays, OutForms
from gridlink.client.presence import claimant_of, fence_for, live_past
from gridlink.client.putting.closing_put import ClosingPut
from gridlink.client.putting.labels import Labels
from gridlink.config.coupling import Coupling, MergedCoupling, gets_of
from gridlink.config.members import MEMBER, own_component, written_name
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.config.times.periods import Period, round_up
from gridlink.errors import ConfigError, GridlinkError, Timeout, UsageError
from gridlink.grids.arrays import Floats
from gridlink.grids.grid import Grid
from gridlink.plan.cell_query import BUDGET_RANK
from gridlink.plan.pieces import PieceWriter
from gridlink.plan.registration import Registration
from gridlink.util.full_disk import when_there_is_room
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Timing


def claim_recording(root: Path, folder: RunFolder, run: RunSpec, component: str) -> None:
    with _writing(root):
        write_label(root, folder, run, component)


def recorder(
    root: Path,
    folder: RunFolder,
    run: RunSpec,
    component: str,
    rank: int,
    registration: Registration,
) -> Callable[..., Link]:
    """Gives what makes a rank's link, once the run has accepted its grid."""
    if run.history:  # A rewind may have taken back an edit.
        claim_recording(root, folder, run, component)
    return partial(RecordingLink, root, f"{component} rank {rank}", registration)


class RecordingLink(Link):
    """A get returns only when its frame is on disk, and one that does not return is unread."""

    def __init__(self, root: Path, who: str, own: Registration, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._root, self._who, self._shares = root, who, own.grids
        self._writes: dict[str, list[Callable[[Frame], None]]] = {}
        self._tracks: dict[str, Track] = {}
        self._received: dict[str, Callable[[int, Mapping[str, Budget]], None]] = {}
        self._late: dict[str, list[LateBudgets]] = {}
        """By input, the budgets of its `initial` reads that may not be on disk yet."""
        self._began_at = self.restart_time
        self._noted: set[str] = set()
        """The inputs of which this life has recorded which cells have sources."""
        try:
            claimant = claimant_of(self.folder, partial(live_past, self))
            self._claimant, self._fence = fence_for(self, claimant, root, PASSES)
            self._write(self._fence.open)
            self._write(self._prepare)
        except BaseException as error:
            self.abort(error)
            raise

    def _prepare(self) -> None:
        root, inputs = self._fence.root, gets_of(self.run.components, self.component)
        self._refuse_renamed_components(inputs)
        before_cuts = {
            name: hold_input(self, self._claimant, self._fence, self._root, coupling)
            for name, coupling in inputs.items()
        }
        follow_edits(root, self.run, partial(end_of_frames, root))
        for name, coupling in inputs.items():
            share = self._shares[coupling.input.grid]
            files: list[Track | Sent] = []
            if coupling.input.budget and self.rank == BUDGET_RANK:
                files.append(Sent(root, coupling))
            if coupling.input.budget:
                received = Received(root, coupling, self.rank)
                received.before_cut = before_cuts[name]
                self._received[name] = partial(
                    received.write, self.spec.ranks, Received.digest(share)
                )
            for part in coupling.parts.values() if isinstance(coupling, MergedCoupling) else ():
                files.append(PartTrack.create(root, part, share))
            if counted := of_counted(coupling):
                files.append(CountedTrack.create(root, counted, share))
            self._tracks[name] = track = Track.create(root, coupling, share)
            files.append(track)  # It comes last, since it vouches for the others.
            for file in files:
                file.before_cut = before_cuts[name]
            self._writes[name] = [file.write for file in files]
            if self.rank == BUDGET_RANK:
                self._writes[name].append(Windows(root, coupling).write)

    def _refuse_renamed_components(self, inputs: Mapping[str, Coupling]) -> None:
        """A replay names all its frames' components by the last run file."""
        for name, old in gets_of(read_label(self._root).run.components, self.component).items():
            before, now = map(self._labels._component_names, (old, inputs[name]))
            for field in before.keys() ^ now.keys():
                if (before | now)[field] not in ("", inputs[name].fields[field].standard_name):
                    raise ConfigError(
                        f"{self._root} was begun before an edit of `vectors`, by which "
                        f'"{field}" lies along other axes. Record into another folder.'
                    )

    def _coverage(self, input: str, coupling: Coupling) -> Floats:
        found, share = super()._coverage(input, coupling), self._shares[coupling.input.grid]
        since = self._began_at if self.spec.checkpoint_every else self.closed_at(input)
        root = self._fence.root
        self._write(partial(record_coverage, root, coupling, share, found, since))
        return found

    def get(
        self,
        input: str,
        t: Any,
        timeout: float | None = None,
        out: Out | None = None,
        *,
        keep: Keep = unchanged,
        deliver: Deliver = unchanged,
    ) -> Frame:
        with self._naming("get", input, t):
            deadline = inf if timeout is None else clock.monotonic() + seconds_of(timeout)

        def record(frame: Frame) -> Frame:
            if input not in self._noted and self.has_sources(input) is not None:
                reached = self._inputs[input].reached()
                self._write(partial(self._tracks[input].note_sources, reached), deadline)
                self._noted.add(input)
            if input in self._received:
                self._record_received(input, frame, deadline)
            for write in self._writes[input]:
                self._write(partial(write, frame), deadline)
            return keep(frame)

        return super().get(input, t, timeout, out, keep=record, deliver=deliver)

    def _record_received(self, input: str, frame: Frame, deadline: float) -> None:
        """Write the rank's share of a frame's budgets.

        Those of an `initial` read may need ranks that have not joined yet, and that get waits for
        nobody. They are written when the model asks for them, or else at the first ordinary read.
        """
        budgets, t = frame._budgets or {}, frame.time

        def written(deadline: float = inf) -> dict[str, Budget]:
            made = dict(budgets)
            self._write(partial(self._received[input], t, made), deadline)
            return made

        late = self._late.setdefault(input, [])
        if isinstance(budgets, LateBudgets):
            frame._budgets = LateBudgets(list(budgets), written)
            late.append(frame._budgets)
            return
        while late:
            dict(late[0])
            del late[0]
        written(deadline)

    def _write(self, write: Callable[[], None], deadline: float = inf) -> None:
        with _writing(self._root, deadline):
            try:
                when_there_is_room(write, self._root, self._who, self.explain, deadline)
            except FileNotFoundError:
                self._fence.confirm()
                raise


@dataclass
class _Sink:
    period: Period
    writer: PieceWriter
    unsaved = 0


class ReplayLink(Link):
    """It has no brokers. Gets come from the recording, and puts are checked and dropped."""

    _inputs: dict[str, Any]
    _outputs: dict[str, Any]
    run_id = ""
    rewinds = ()

    def __init__(
        self,
        root: Path,
        component: str,
        rank: int | None,
        register: Callable[[ComponentSpec], tuple[Registration, Mapping[str, Grid]]],
    ) -> None:
        label = read_label(root)
        is_any_member = MEMBER not in os.environ and component == written_name(label.component)
        component = (
            label.component if is_any_member else own_component(label.run.components, component)
        )
        if component != label.component:
            raise ConfigError(f"{root} is a recording of {label.component}, not of {component}.")
        self.run, self.spec = label.run, label.run.components[component]
        self.folder, self.component = RunFolder(root), component
        self.rank = _any_rank(component) if rank is None else rank
        self._seat = Seat(self.rank, launched_processes(rank), rank is None)
        registration, self._grids = register(self.spec)
        self.cell_shapes = {name: share.places.shape for name, share in registration.grids.items()}
        self.couplings, self._shares = gets_of(self.run.components, component), registration.grids
        self._inputs = {name: self._playback(root, each) for name, each in self.couplings.items()}
        self._earlier = [
            (name, until, self._playback(root, gets_of(era.run.components, component)[name]))
            for era in reversed(label.eras)
            for name, until in era.until.items()
        ]
        """For the reads from before each edit of an input's times, the latest first."""
        self._outputs = {
            name: _Sink(output.every, PieceWriter(output, registration))
            for name, output in self.spec.outputs.items()
        }
        self._labels = Labels(self.run, component, registration)
        self._restart_time = self._began_at = int(os.environ.get(REPLAY_FROM, 0)) or self.run.begin
        self._checkpointed = self._restart_time
        self._closing = {
            name: ClosingPut(self.run, component, name, {}, in_a_chain=False)
            for name, output in self.spec.outputs.items()
            if output.end and output.ahead
        }
        self._next: dict[str, int] = {}
        self._closed, self._lock = False, threading.RLock()

    def _playback(self, root: Path, coupling: Coupling) -> Playback:
        share = self._shares[coupling.input.grid]
        playback: Playback
        if isinstance(coupling, MergedCoupling):
            playback = MergedPlayback(root, coupling, share, self.rank)
        else:
            playback = Playback(root, coupling, share, self.rank)
        if coupling.input.budget and (grid := self._grids.get(coupling.input.grid)):
            playback.repeated = RepeatedCells.find(root, coupling, share, grid, self._seat)
        return playback

    def _before_edits(self, input: str, time: int) -> Playback | None:
        found = None
        for name, until, playback in self._earlier:
            if name == input:
                if time >= until:
                    break
                found = playback
        return found

    def put(self, output: str, t: Any, fields: Any, wait: bool = True) -> Any:
        if self._of_each_member(output):
            return self._put_for_members(output, t, fields, wait)
        with self._step("put", output, t, self._outputs, "output") as (sink, time):
            arrays = self._labels.plain(output, fields, time)
            sink.writer.write(arrays, np.empty(sink.writer.capacity, np.uint8), [])
        receipt = None if wait else Receipt(lambda: None)
        self._next[output] = time + sink.period
        return receipt

    def get(
        self,
        input: str,
        t: Any,
        timeout: float | None = None,
        out: Out | None = None,
        *,
        keep: Keep = unchanged,
        deliver: Deliver = unchanged,
    ) -> Frame:
        with self._step("get", input, t, self._inputs, "input") as (playback, time):
            playback = self._before_edits(input, time) or playback
            coupling = playback.coupling
            frame = keep(self._labels.named(playback.frame(time), coupling))
            if out is not None:
                arrays = OutArrays(out, OutForms(coupling, self.cell_shapes, edited=True))
                arrays.check(frame)
                arrays.fill(frame)
            deliver(frame)
        self._next[input] = time + coupling.input.every  # No handler runs after this.
        return frame

    def checkpoint(self, t: Any, wait: bool = True) -> Any:
        self._restart_time = max(self._restart_time, model_time(self.run, t))
        return None if wait else Receipt(lambda: None)

    @property
    def restart_time(self) -> int:
        return self._restart_time

    @property
    def timing(self) -> Timing:
        return Timing()

    def closed_at(self, input: str) -> int:
        return 0

    def due(self, name: str, t: Any) -> bool:
        """It may begin before an edit, in whose run the earlier reads were over."""
        if ((is_due := super().due(name, t)) and not self._earlier) or name not in self._inputs:
            return is_due
        earlier = self._before_edits(name, time := model_time(self.run, t))
        coupling = (playback := earlier or self._inputs[name]).coupling
        if coupling.exists(time) if earlier else is_due:
            return True
        is_early = self.run.begin <= time < coupling.first and time % coupling.input.every == 0
        # A stored label may lack the earlier run files.
        return bool(is_early and (coupling.input.initial or playback.has(time)))

    def next_time(self, name: str) -> int:
        if parts := self._of_each_member(name):
            return min(map(self.next_time, parts))
        if name in self._next:
            return self._next[name]
        time = round_up(self._every(name), self._restart_time)
        if name not in self.couplings:
            return time
        first = (self._before_edits(name, time) or self._inputs[name]).coupling.first
        # A model that began at its first window has left the reads of `initial` unrecorded.
        return time if time >= first or self._inputs[name].has(time) else first

    def close(self) -> None:
        self._closed = True

    def has_sources(self, input: str) -> bool | None:
        """As in the run. But a recording ends, whatever its cells hold."""
        found: bool = self._find(input, self._inputs, "input").has_sources
        oldest = (self._before_edits(input, self._began_at) or self._inputs[input]).coupling
        every, first = oldest.input.every, oldest.first
        return found if self._next.get(input, first) - every >= first else None

    def _leave(self) -> None:
        self.close()

    @property
    def detached(self) -> bool:
        return self._detached

    def detach(self) -> None:
        """A recording is kept in any case."""
        self._detached = True

    def vouch(self) -> None:
        """Nobody reads a replay's puts."""

    def explain(self, reason: str) -> None:
        """Nobody waits for a replay."""

    def abort(self, error: BaseException | None = None) -> None:
        self._closed = True

    def _coverage(self, input: str, coupling: Coupling) -> Floats:
        share = self._shares[coupling.input.grid]
        time = self._restart_time if self.spec.checkpoint_every else self.next_time(input)
        return recorded_coverage(self.folder.path, coupling, share, time)

    def _every(self, name: str) -> Period:
        reads = {name: coupling.input for name, coupling in self.couplings.items()}
        every: Period = self._find(name, {**reads, **self.spec.outputs}, "stream").every
        return every

    @contextmanager
    def _step(
        self, call: str, name: str, t: Any, known: Mapping[str, Any], kind: str
    ) -> Iterator[tuple[Any, int]]:
        """Holds the model to the order that a coupled run would."""
        with self._naming(call, name, t), self._lock:
            stream, time = self._find(name, known, kind), model_time(self.run, t)
            if not self.due(name, time) or time != self._next.get(name, time):
                raise UsageError(f"the next step is at t={self.next_time(name)}.")
            yield stream, time


def _any_rank(component: str) -> int:
    """A replay may have any number of ranks, and only messages name them."""
    try:
        return find_rank(component, 1 << 31)
    except ConfigError:
        return 0


@contextmanager
def _writing(path: Path, deadline: float = inf) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        kind = Timeout if clock.monotonic() > deadline else GridlinkError
        raise kind(f"Cannot record into {path}: {error.strerror}.") from None
