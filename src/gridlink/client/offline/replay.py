"""The links that `join` gives under `gridlink record` and `gridlink replay`."""

import os
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

from gridlink.client.frame import Frame, Out, copy_out
from gridlink.client.labels import Labels
from gridlink.client.link import Link, Receipt
from gridlink.client.model_time import model_time
from gridlink.client.net.discovery import REPLAY_FROM, find_rank
from gridlink.client.offline.merges import (
    MergedPlayback,
    PartTrack,
    record_coverage,
    recorded_coverage,
)
from gridlink.client.offline.playback import Playback
from gridlink.client.offline.recording import Sent, Track, read_label, take_back, write_label
from gridlink.config.coupling import Coupling, MergedCoupling, inputs_of
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.errors import ConfigError, GridlinkError, UsageError
from gridlink.grids.arrays import Floats
from gridlink.plan.cell_query import BUDGET_RANK
from gridlink.plan.pieces import PieceWriter
from gridlink.plan.registration import Registration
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
    """Prepare a rank's files, once the run has accepted its grid. Gives what makes its link."""
    reels: dict[str, list[Track | Sent]] = {}
    with _writing(root):
        if run.history:  # A rewind may have moved the times of its edits.
            write_label(root, folder, run, component)
        for coupling in inputs_of(run.components, component).values():
            share = registration.grids[coupling.input.grid]
            reels[coupling.name] = [Track.create(root, coupling, share)]
            if coupling.input.budget and rank == BUDGET_RANK:
                reels[coupling.name].append(sent := Sent(root, coupling))
                sent.path.touch()
            for part in coupling.parts.values() if isinstance(coupling, MergedCoupling) else ():
                reels[coupling.name].append(PartTrack.create(root, part, share))
    return partial(RecordingLink, root, registration, reels)


class RecordingLink(Link):
    def __init__(
        self, root: Path, own: Registration, reels: dict[str, list[Track | Sent]], *arguments: Any
    ) -> None:
        super().__init__(*arguments)
        self._root, self._shares, self._reels = root, own.grids, reels
        if rewinds := self.rewinds:
            with _writing(root):
                take_back(root, inputs_of(self.run.components, self.component).values(), rewinds)

    def _coverage(self, coupling: Coupling) -> Floats:
        found = super()._coverage(coupling)
        with _writing(self._root):
            record_coverage(self._root, coupling, self._shares[coupling.input.grid], found)
        return found

    def get(
        self, input: str, t: Any, timeout: float | None = None, out: Out | None = None
    ) -> Frame:
        frame = super().get(input, t, timeout, out)
        for reel in self._reels[input]:
            with _writing(reel.path):
                reel.write(frame)
        return frame

    def checkpoint(self, t: Any) -> None:
        self._sync()  # no restart will get these frames again
        super().checkpoint(t)

    def close(self) -> None:
        try:
            self._sync()
        finally:
            super().close()

    def _sync(self) -> None:
        for reel in chain.from_iterable(self._reels.values()):
            with _writing(reel.path):
                reel.sync()


@dataclass
class _Sink:
    period: int
    writer: PieceWriter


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
        register: Callable[[ComponentSpec], Registration],
    ) -> None:
        label = read_label(root)
        if component != label.component:
            raise ConfigError(f"{root} is a recording of {label.component}, not of {component}.")
        self.run, self.spec = label.run, label.run.components[component]
        self.folder, self.component = RunFolder(root), component
        self.rank = _any_rank(component) if rank is None else rank
        registration = register(self.spec)
        self.cell_shapes = {name: share.places.shape for name, share in registration.grids.items()}
        self.couplings, self._shares = inputs_of(self.run.components, component), registration.grids
        self._inputs = {}
        for name, each in self.couplings.items():
            kind: Any = MergedPlayback if isinstance(each, MergedCoupling) else Playback
            self._inputs[name] = kind(root, each, self._shares[each.input.grid], self.rank)
        self._outputs = {
            name: _Sink(output.every, PieceWriter(output, registration))
            for name, output in self.spec.outputs.items()
        }
        self._labels = Labels(self.run, component, registration)
        self._restart_time = int(os.environ.get(REPLAY_FROM, 0)) or self.run.begin
        self._next: dict[str, int] = {}
        self._closed, self._lock = False, threading.RLock()

    def put(self, output: str, t: Any, fields: Any, wait: bool = True) -> Any:
        with self._step("put", output, t, self._outputs, "output") as (sink, time):
            arrays = self._labels.plain(output, fields, time)
            sink.writer.write(arrays, np.empty(sink.writer.capacity, np.uint8), [])
        return None if wait else Receipt(lambda: None)

    def get(
        self, input: str, t: Any, timeout: float | None = None, out: Out | None = None
    ) -> Frame:
        with self._step("get", input, t, self._inputs, "input") as (playback, time):
            return copy_out(playback.frame(time), out)

    def checkpoint(self, t: Any) -> None:
        self._restart_time = max(self._restart_time, model_time(self.run, t))

    @property
    def restart_time(self) -> int:
        return self._restart_time

    @property
    def timing(self) -> Timing:
        return Timing()

    def next_time(self, name: str) -> int:
        if name in self._next:
            return self._next[name]
        every = self._every(name)
        time = self._restart_time + -self._restart_time % every
        return time if self.due(name, time) else self.couplings[name].first

    def close(self) -> None:
        self._closed = True

    def has_sources(self, input: str) -> bool:
        """A recording ends, whatever its cells hold."""
        return True

    def explain(self, reason: str) -> None:
        """Nobody waits for a replay."""

    def abort(self, error: BaseException | None = None) -> None:
        self._closed = True

    def _coverage(self, coupling: Coupling) -> Floats:
        return recorded_coverage(self.folder.path, coupling, self._shares[coupling.input.grid])

    def _every(self, name: str) -> int:
        reads = {name: coupling.input for name, coupling in self.couplings.items()}
        return int(self._find(name, {**reads, **self.spec.outputs}, "stream").every)

    @contextmanager
    def _step(
        self, call: str, name: str, t: Any, known: Mapping[str, Any], kind: str
    ) -> Iterator[tuple[Any, int]]:
        """Holds the model to the order that a coupled run would."""
        try:
            with self._lock:
                stream, time = self._find(name, known, kind), model_time(self.run, t)
                if not self.due(name, time) or time != self._next.get(name, time):
                    raise UsageError(f"the next step is at t={self.next_time(name)}.")
                yield stream, time
                self._next[name] = time + self._every(name)
        except GridlinkError as error:
            raise self._placed(error, call, name, t) from None


def _any_rank(component: str) -> int:
    """A replay may have any number of ranks, and only messages name them."""
    try:
        return find_rank(component, 1 << 31)
    except ConfigError:
        return 0


@contextmanager
def _writing(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise GridlinkError(f"Cannot record into {path}: {error.strerror}.") from None
