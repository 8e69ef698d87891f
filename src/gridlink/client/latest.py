"""The newest put that all of a producer's ranks have made, fetched without joining the run.

Ranks do not put at one instant, and brokers let old pieces go. So every shard is first asked to
set one time aside. If one no longer has it, they are all asked for a time that is yet to come.
"""

import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Literal

import msgspec
import numpy as np

from gridlink.client import admin
from gridlink.client.frame_axes import axes_of
from gridlink.client.frame_pool import Field
from gridlink.config.spec import OutputSpec
from gridlink.config.times.periods import nth, ordinal
from gridlink.errors import ConfigError, Timeout
from gridlink.grids.arrays import Ints
from gridlink.grids.grid import Grid
from gridlink.plan.field_groups import piece_order, planes_of
from gridlink.plan.pieces import field_shape
from gridlink.plan.registration import Registration
from gridlink.plan.registration_set import unpack_registrations, whole_grid
from gridlink.regrid.blocks import columns
from gridlink.util.wording import shown, suggestion
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import STOPPED

if TYPE_CHECKING:
    import xarray

_PAUSE = 0.05
_LEAST_PATIENCE = 10.0
"""With a broker, however short the wait for a put is."""


def latest(folder: RunFolder, source: str, timeout: float) -> "xarray.Dataset":
    from gridlink.client.dataset import on_whole_grid

    run = folder.manifest().run
    outputs = {f"{c}.{n}": o for c, spec in run.components.items() for n, o in spec.outputs.items()}
    if not (output := outputs.get(source)):
        raise ConfigError(f"There is no output {shown(source)}. {suggestion(source, outputs)}")
    t, pieces = (search := _Search(folder, source, output, timeout)).run()
    grid = whole_grid(list((ranks := search.registrations).values()), output.grid)
    placed = [(ranks[rank].grids[output.grid].piece_index, body) for rank, body in pieces.items()]
    fields, cells = dict(_fields(output, grid, placed)), grid.cells()
    axes = axes_of(run, output.grid, cells, cells.index.reshape(grid.shape))
    return on_whole_grid(fields, t, output.fields, axes, cells.angle)


class _Search:
    """Ranks that own no cells are left out, since they may be at any time."""

    def __init__(self, folder: RunFolder, source: str, output: OutputSpec, timeout: float) -> None:
        self._folder, self._output, self._timeout = folder, output, timeout
        self._component, _, self._name = source.partition(".")
        self._deadline, self._patience = time.monotonic() + timeout, max(timeout, _LEAST_PATIENCE)
        self.registrations: dict[int, Registration] = {}
        self._owners: dict[int, str] = {}
        """The shard of each rank that owns cells."""

    def run(self) -> tuple[int, dict[int, Body]]:
        every, wanted, lead = self._output.every, None, 0
        while True:
            if self._folder.stopped_file.exists():
                raise STOPPED.error()
            self._view = admin.browse(self._folder, self._patience)
            if wanted is None and self._have_joined() and (ranks := self._set_aside(-1)):
                unput, _ = min(ranks)
                wanted = unput - every if unput > self._output.first else None
            if wanted is not None and (ranks := self._set_aside(wanted)):
                if any(wanted < unput and not is_kept for unput, is_kept in ranks):
                    newest = ordinal(every, max(ranks)[0]) - 1
                    wanted, lead = nth(every, newest + lead), 2 * lead + 1
                elif all(is_kept for _, is_kept in ranks) and (pieces := self._fetch(wanted)):
                    return wanted, pieces
                else:
                    time.sleep(_PAUSE)
            else:
                time.sleep(_PAUSE)
            if time.monotonic() >= self._deadline:
                raise Timeout(self._why_not(wanted), self._component)

    def _have_joined(self) -> bool:
        count = self._view.specs[self._component].ranks
        for shard in self._view.components[self._component].shards:
            if len(self.registrations) < count and (packed := self._ask(shard, "registrations")):
                self.registrations |= (ranks := unpack_registrations(packed.data))
                for rank, registration in ranks.items():
                    if registration.grids[self._output.grid].owned.any():
                        self._owners[rank] = shard
        return len(self.registrations) == count

    def _set_aside(self, t: int) -> list[tuple[int, bool]]:
        """Each rank's first unsaved put, and whether `t` is kept. Empty if one is unknown."""
        found: dict[int, tuple[int, bool]] = {}
        for shard in set(self._owners.values()):
            if answer := self._ask(shard, "put", self._name, t):
                found |= msgspec.msgpack.decode(answer.data.data, type=dict[int, tuple[int, bool]])
        return [found[rank] for rank in self._owners] if found.keys() >= self._owners.keys() else []

    def _fetch(self, t: int) -> dict[int, Body]:
        """Empty if a failover has taken one, or a rewind may have mixed two histories."""
        pieces = {}
        for rank, shard in self._owners.items():
            if not (piece := self._ask(shard, "latest", rank, self._name, t)):
                return {}
            pieces[rank] = piece
        history = admin.browse(self._folder, self._patience).run.history
        return pieces if history == self._view.run.history else {}

    def _ask(
        self, shard: str, what: Literal["registrations", "latest", "put"], *words: object
    ) -> Body | None:
        name = " ".join(map(str, (self._component, *words)))
        request = m.Inspect(what, name, shard=shard, ticket=1)
        return admin.inspect_shard(self._folder, self._view, request, self._patience)

    def _why_not(self, wanted: int | None) -> str:
        text = f'Within {self._timeout:g} s, not all ranks of {self._component} put "{self._name}"'
        if wanted is None:
            return f"{text} for the first time."
        return f"{text} at t={wanted}, and no earlier put is kept whole. Give a longer timeout."


def _fields(
    output: OutputSpec, grid: Grid, pieces: list[tuple[Ints, Body]]
) -> Iterator[tuple[str, Field]]:
    ranks = [(index, iter(columns(piece.data))) for index, piece in pieces]
    for name in piece_order(output):
        spec = output.fields[name]
        field = np.ma.masked_array(np.zeros((planes_of(spec), grid.size), spec.dtype), True)
        for values, missing in zip(field.data, np.ma.getmaskarray(field), strict=True):
            for index, planes in ranks:
                plane = next(planes)
                values[index] = plane.values
                missing[index] = False if plane.counts is None else plane.counts == 0
        yield name, field.reshape(field_shape(spec, grid.shape))
