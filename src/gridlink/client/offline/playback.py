"""Frames out of a recording, on any cells of the recorded grid."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gridlink.client.frame import Budget, Field, Frame, copy_of
from gridlink.client.frame_pool import new_field
from gridlink.client.getting.budgets import from_storage
from gridlink.client.offline.recording import read_label
from gridlink.client.offline.recording_file import (
    PARTS,
    Sent,
    Track,
    Windows,
    frame_layout,
    of_counted,
)
from gridlink.client.offline.repeated_cells import RecordedBudgets, RepeatedCells
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import due_times
from gridlink.errors import ConfigError, DataLost, EndOfStream
from gridlink.grids.arrays import Floats, locate
from gridlink.plan.pieces import field_shape
from gridlink.plan.registration import LocalCells, owned_cells
from gridlink.plan.weighting import budget_areas


class Playback:
    """One input. A cell may be in several tracks, as halo or from jobs that split the grid anew."""

    repeated: RepeatedCells | None = None
    """The link sets it for an input with a budget, if the grid may repeat cells."""

    def __init__(self, root: Path, coupling: Coupling, share: LocalCells, rank: int) -> None:
        self._rank, self._sent = rank, Sent(root, coupling)
        self._windows = Windows(root, coupling)
        tracks = Track.find(root, coupling, share)  # It refuses another grid.
        self._areas = None
        if coupling.input.budget:
            self._areas = budget_areas(coupling, share.among(owned_cells([share])))
        self.coupling, self._shape = coupling, share.places.shape
        self._layout = frame_layout(coupling, share.places.size)
        self._index = share.cells.index[share.places.ravel()]
        self._absent = ~share.cells.mask[share.places.ravel()]
        self._sources = []
        """Each track, which of our cells it has, and where."""
        self._of_idle_ranks = np.zeros_like(self._absent)
        """The cells that a rank with no sources at all has recorded."""
        recorded, noted, sourceless = (self._absent.copy() for _ in range(3))
        for track, gives in tracks:
            order = track.index.argsort()
            place, found = locate(track.index[order], self._index)
            found &= gives[share.places.ravel()]
            self._sources.append((track, np.flatnonzero(found), order[place[found]]))
            recorded |= found
            if (theirs := track.sourceless()) is not None:
                noted |= found
                sourceless[found] |= theirs[order[place[found]]]
                self._of_idle_ranks |= found & theirs.all()
        for track, _, _ in self._sources:  # Other splits may be from before an edit of `fill`.
            if np.array_equal(track.index, self._index) and (own := track.sourceless()) is not None:
                sourceless = self._absent | own
        self._of_idle_ranks &= sourceless
        self._sourceless = sourceless
        is_known = sourceless.all() or (noted & ~sourceless).any()
        self.has_sources = not sourceless.all() if is_known else None
        """Where nothing was noted, None until a frame shows that it has."""
        if not recorded.all():
            raise ConfigError(
                f'{root} never recorded cell {self._index[~recorded][0]} of "{coupling.name}". '
                "Record every rank, into a folder that all of them share."
            )
        self._counts_all = read_label(root).format > 1
        counted, self._counted = of_counted(coupling), None
        if counted and (root / counted.name).exists():  # Otherwise the fractions count.
            self._counted = Playback(root, counted, share, rank)

    def has(self, t: int) -> bool:
        return any(track.read(t) is not None for track, _, _ in self._sources)

    def frame(self, t: int) -> Frame:
        whole = np.zeros((), self._layout)
        for name in self.coupling.input.fields:
            whole[name]["values"], whole[name]["mask"] = np.nan, True
        wanted = ~self._absent
        for track, ours, theirs in self._sources:
            if wanted[ours].any() and (recorded := track.read(t)) is not None:
                wanted[ours] = False
                for name in self.coupling.input.fields:
                    for part in PARTS:
                        whole[name][part][:, ours] = recorded[name][part][:, theirs]
        if wanted.any():
            raise self._lack(t, wanted)

        fields, fractions, specs = {}, {}, self.coupling.fields
        for name, spec in specs.items():
            shape = field_shape(spec, self._shape)
            values, mask, fractions[name] = (whole[name][p].reshape(shape).copy() for p in PARTS)
            fields[name] = new_field(values, mask)
        sent = self._sent.share(t, self._rank) if t >= self.coupling.first else None
        shares = fractions
        if self._counted and (self._counts_all or self._counted.has(t)):
            counted = self._counted.frame(t)
            shares = fractions | {name: counted.fraction(name) for name in counted}
        unfilled = self._unfilled(t, fields, fractions)
        budgets: Mapping[str, Budget]
        areas = self.repeated.areas if self.repeated else self._areas
        budgets = from_storage(self.coupling, areas, unfilled, shares, sent)
        if self.repeated:
            budgets = RecordedBudgets(self.repeated, t, budgets)
        if t >= self.coupling.first:  # It may begin before an edit.
            specs |= self.coupling.at(t).fields
            fields = {name: f for name, f in fields.items() if not self._is_later(whole[name])}
            if self.has_sources is None and any(fractions[name].any() for name in fields):
                self.has_sources = True
        return Frame(t, self._windows.at(t), fields, partial(copy_of, fractions), budgets, specs)

    def _unfilled(
        self, t: int, fields: Mapping[str, Field], fractions: Mapping[str, Floats]
    ) -> dict[str, Field]:
        """As they were when the run worked out their budgets, before numbers filled bare cells."""
        reads = self.coupling.at(t).input.fields
        return dict(fields) | {
            name: np.ma.masked_where(fractions[name] == 0, fields[name])
            for name in reads.keys() & fields.keys()
            if self._areas is not None and isinstance(reads[name].fill, float)
        }

    def _is_later(self, field: NDArray[np.void]) -> bool:
        """Whether it is marked as added by a later edit. A NaN in the data is not masked."""
        marked = (field["mask"] & np.isnan(field["fraction"]))[:, ~self._absent]
        return bool(marked.size and marked.all())

    def _lack(self, t: int, wanted: NDArray[np.bool_]) -> DataLost | EndOfStream:
        name, producer = self.coupling.name, self.coupling.producer
        for track, ours, _ in self._sources:
            if wanted[ours].any() and track.reaches(t):
                return DataLost(
                    f'"{name}" at t={t} is damaged in {track.path}, or was never recorded. If '
                    "the recording began later, replay with --from.",
                    producer,
                    time=t,
                )
        idle = self._of_idle_ranks.copy()
        if (~wanted & ~self._sourceless).any():  # So the producer had put for this read.
            earlier = due_times(self.coupling.input.every, self.coupling.first, t)
            for track, ours, _ in self._sources:
                is_noted = track.reaches(earlier.start) and track.sourceless() is not None
                if wanted[ours].any() and not (is_noted or track.has_fraction(earlier)):
                    idle[ours] = True
        if self.has_sources is not False and idle[wanted].all():
            return DataLost(
                f'"{name}" at t={t} was not recorded for cell {self._index[wanted][0]}, whose rank '
                "read nothing from the producer, or had no sources and had stopped reading. Replay "
                "on the recorded decomposition, or record a run where that rank makes every get.",
                producer,
                time=t,
            )
        return EndOfStream(f'the recording of "{name}" ends before t={t}.', producer, time=t)
