"""What the archiver and the viewer share: joining or attaching, and making every read in order."""

import logging
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

import gridlink
from gridlink import EndOfStream, Frame, Grid, Link, RunHandle, RunStopped, StepReleased, find_rank
from gridlink.apps.pacer import Pacer
from gridlink.errors import ConfigError, PeerLost, PeerStalled
from gridlink.geometry import scalar_grid
from gridlink.spec import SCALARS, ComponentSpec, Coupling, RunSpec, inputs_of, next_due
from gridlink.status import REWOUND
from gridlink.util.wording import suggestion

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Read:
    link: Link
    name: str
    time: int
    frame: Frame
    grid: Grid
    cells: NDArray[np.int64]


Defaults = Callable[[Sequence[Coupling]], Iterator[Grid]]
"""For inputs that share a grid: the best one, and then those that a job may once have chosen."""
OnFrame = Callable[[Read], None]


@dataclass
class Consumer:
    """One rank of a component that only reads: of the run file's, or with `inputs`, of a guest."""

    handle: RunHandle
    name: str
    rank: int | None = None
    grid: Grid | Mapping[str, Grid] | None = None
    inputs: Mapping[str, Mapping[str, Any]] | None = None
    ranks: int = 1
    """A guest's."""
    must_attach_again: bool = field(default=False, init=False)
    """A rewind has ended this guest's last link, and no supervisor starts a guest again."""

    @cached_property
    def run(self) -> RunSpec:
        return self.handle.spec()

    @cached_property
    def spec(self) -> ComponentSpec:
        if self.inputs is not None:
            return self.handle.guest_spec(self.name, self.inputs, self.ranks)
        if self.name not in self.run.components:
            hint = suggestion(self.name, self.run.components)
            raise ConfigError(f'The run has no component "{self.name}". {hint}')
        spec = self.run.components[self.name]
        if spec.outputs or not spec.inputs:
            raise ConfigError(f"{self.name} must have inputs and no outputs to be run this way.")
        return spec

    @cached_property
    def couplings(self) -> dict[str, Coupling]:
        return inputs_of(self.run.components | {self.name: self.spec}, self.name)

    @cached_property
    def own_rank(self) -> int:
        if self.rank is None and self.spec.ranks == 1:
            return 0
        return find_rank(self.name, self.spec.ranks, self.rank)

    def grids(self, defaults: Defaults, rejoining: bool = True) -> dict[str, Grid]:
        """Each grid by its name: as given, or the run file's, or a default for its inputs."""
        names = dict.fromkeys(each.input.grid for each in self.couplings.values())
        named = {}
        with self.handle.reading_grids():
            for name in names:
                if grid := self.grid.get(name) if isinstance(self.grid, Mapping) else self.grid:
                    named[name] = grid
                elif source := self.spec.grids.get(name):
                    named[name] = Grid.from_file(source.file, **source.options)
        given, found = self.handle.kept_grids(self.name, named), {}
        for name in names:
            users = [each for each in self.couplings.values() if each.input.grid == name]
            if name == SCALARS:
                found[name] = scalar_grid()
            else:
                found[name] = given.get(name) or self._default(name, defaults(users), rejoining)
        return found

    def _default(self, name: str, choices: Iterator[Grid], rejoining: bool) -> Grid:
        """A component's grid is fixed by its first join, when it may have had other inputs."""
        best = next(choices)
        if rejoining and self.inputs is None:
            stored = self.handle.stored_grids(self.name).get(name)
            if stored and best.digest not in stored:
                return next((grid for grid in choices if grid.digest in stored), best)
        return best

    def share(self, grid: Grid, rank: int | None = None) -> range:
        """This rank's cells, or another's."""
        rank, ranks = self.own_rank if rank is None else rank, self.spec.ranks
        return range(grid.size * rank // ranks, grid.size * (rank + 1) // ranks)

    def read(self, link: Link, grids: Mapping[str, Grid], name: str, t: int, frame: Frame) -> Read:
        share = self.share(grid := grids[self.couplings[name].input.grid])
        return Read(link, name, t, frame, grid, np.arange(share.start, share.stop))

    @contextmanager
    def joined(self, grids: Mapping[str, Grid], leave_on: type[BaseException]) -> Iterator[Link]:
        """A guest leaves the run on a `leave_on` exception.

        Any other is a crash, after which the run keeps its reads for it.
        """
        self.must_attach_again = False
        shares = {name: self.share(grid) for name, grid in grids.items()}
        cells = {name: np.arange(share.start, share.stop) for name, share in shares.items()}
        where: dict[str, Any] = {"grid": dict(grids), "cells": cells, "run": self.handle.path}
        if self.inputs is None:
            link = gridlink.join(self.name, rank=self.own_rank, **where)
        else:
            link = gridlink.attach(
                self.name, self.inputs, rank=self.own_rank, ranks=self.ranks, **where
            )
        with link:
            try:
                yield link
            except leave_on:
                if self.inputs is not None:
                    link.close()
                raise

    def reads(self, link: Link, grids: Mapping[str, Grid]) -> Iterator[Read]:
        """Every read, until each stream ends or the run stops. A lost producer is outwaited.

        The last read of a life that did not close is made again, if it is still kept.
        """
        inputs, pacer = link.couplings, Pacer(self.handle)
        held: dict[str, Frame] = {}
        try:
            unread = {name: max(link.next_time(name), inputs[name].first) for name in inputs}
            done = {name: max(inputs[name].first, link.closed_at(name)) for name in inputs}
            due = {n: t - inputs[n].input.every if t > done[n] else t for n, t in unread.items()}
            for name, t in in_turn(link, due, partial(is_sourceless, link)):
                try:
                    if not inputs[name].exists(t):
                        raise EndOfStream("it is past run.end")
                    if name not in held and not is_sourceless(link, name):
                        # Only a get tells. An input without sources then lets the others go first.
                        held[name] = patient_get(link, name, t)
                        continue
                    if is_sourceless(link, name):
                        pacer.await_put(inputs[name], t)
                    frame = held.pop(name) if name in held else patient_get(link, name, t)
                    yield self.read(link, grids, name, t, frame)
                except EndOfStream:
                    del due[name]
                    link.set_aside(name)
                    continue
                except StepReleased:
                    if t >= unread[name]:
                        raise
                due[name] += inputs[name].input.every
        except RunStopped as error:
            self.note_stop(error)

    def note_stop(self, error: RunStopped) -> None:
        if REWOUND in str(error):
            log.warning("%s", error)
            self.must_attach_again = self.inputs is not None


def in_turn(
    link: Link, due: Mapping[str, int], is_last: Callable[[str], bool] = lambda _: False
) -> Iterator[tuple[str, int]]:
    """The next of the reads that are `due`, which the caller moves on. It takes the checkpoints.

    The order is the producers', so that a lagged input never waits behind a later put.
    """
    interval, marked = link.spec.checkpoint_every, link.restart_time
    while due:
        # None is left out: a checkpoint is complete only when every rank has taken it.
        last = min(*due.values(), link.run.end or math.inf)
        while interval and next_due(interval, marked) <= last:
            link.checkpoint(marked := next_due(interval, marked))
        name = min(
            due, key=lambda each: (due[each] - link.couplings[each].input.lag, is_last(each))
        )
        yield name, due[name]


def is_sourceless(link: Link, name: str) -> bool:
    """Whether its gets are known to return at once and without end. A replay's do end."""
    return bool(link.run_id) and link.has_sources(name) is False


def patient_get(
    link: Link,
    name: str,
    t: int,
    patient: bool = True,
    keep: Callable[[Frame], Frame] = lambda frame: frame,
) -> Frame:
    told = False
    while True:
        try:
            return link.get(name, t, keep=keep)
        except (PeerLost, PeerStalled) as error:
            if not patient:
                raise
            if not told:
                log.warning("%s Still waiting.", error)
            told = True
            time.sleep(1)
