"""A replay's budgets on a grid that repeats cells, as along a fold or in a wrapped column.

A budget counts one copy of each such cell. Which copy that is depends on the cells that all the
other ranks own, and a replay's ranks never meet. So they give the integrals that were recorded.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridlink.client.frame import Budget
from gridlink.client.getting.budgets import budget, budgeted
from gridlink.client.offline.recording_file import Received, recorded_cells, recorded_geometry
from gridlink.config.coupling import Coupling
from gridlink.errors import DataLost
from gridlink.grids.arrays import Floats
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan.cell_query import BUDGET_RANK
from gridlink.plan.registration import LocalCells, owned_cells
from gridlink.plan.weighting import budget_areas
from gridlink.upgrade.owned_notes import noted_owners


class Seat(NamedTuple):
    """A rank's place in a replay."""

    rank: int
    processes: int | None
    """How many the launcher started, if it says."""
    is_launchers: bool
    """Whether the launcher gave the rank. If not, some processes may run other programs."""


@dataclass
class RepeatedCells:
    """One rank's view of an input that has a budget, on a grid that may repeat cells."""

    root: Path
    coupling: Coupling
    seat: Seat
    cells: int
    """The digest of the rank's cells."""
    can_count: bool
    """Whether it knows which of its cells count, with no recorded share."""
    is_alone: bool
    """Whether it owns a copy of every cell, and no other rank can own any."""
    areas: Floats | None
    """The areas by which its cells then count."""

    @classmethod
    def find(
        cls, root: Path, coupling: Coupling, share: LocalCells, grid: Grid, seat: Seat
    ) -> "RepeatedCells | None":
        """None if the grid repeats no cell. All the ranks of a replay agree on that."""
        whole = recorded_geometry(root, coupling) if share.partial else grid.cells()
        if whole is None:  # The recording is too old to have the other ranks' corners.
            recorded = recorded_cells(root, coupling)
            masked = share.cells.index[~share.cells.mask]
            can_count = np.isin(recorded, np.concatenate([share.piece_index, masked])).all()
            has_all = np.isin(recorded, share.cells.index).all()
        elif whole.repeats().any():
            is_owned = np.isin(whole.index, share.piece_index)
            own, others = whole.originals[is_owned], whole.originals[whole.mask & ~is_owned]
            is_shared = np.isin(others, own)
            can_count, has_all = ~is_shared.any(), is_shared.all()
        else:
            return None
        is_alone = bool(has_all and (can_count or seat.processes == 1))
        owned = among = owned_cells([share])
        if not is_alone and (owners := noted_owners(root / coupling.name)):
            noted = Cells.merge(owners)
            if not noted.repeats().any():  # Ranks that keep to these cells share none.
                can_count |= np.isin(owned.index, noted.index).all()
            elif seat.processes == len(owners):  # If any rank has other cells, that one refuses.
                can_count = np.any([np.array_equal(owned.index, each.index) for each in owners])
                among = noted
        areas = budget_areas(coupling, share.among(among))
        return cls(root, coupling, seat, Received.digest(share), bool(can_count), is_alone, areas)

    def received(self, t: int) -> dict[str, Floats] | None:
        """This rank's share of the recorded integrals, or None if it is to count its own cells."""
        if (first := Received(self.root, self.coupling, BUDGET_RANK).at(t)) is None:
            if self.can_count or self.is_alone:
                return None
            raise self._lost(t, "the recording does not say which copy counted")
        if self.seat.processes == first.ranks:
            own = self._share_of(self.seat.rank, first.ranks, t)
            if own.cells != self.cells and not self.seat.is_launchers:
                raise self._lost(t, "this rank has other cells than the recorded one of its number")
            return own.integrals
        if self.seat.rank != BUDGET_RANK:
            return {name: np.zeros_like(each) for name, each in first.integrals.items()}
        try:
            shares = [self._share_of(rank, first.ranks, t).integrals for rank in range(first.ranks)]
        except DataLost:
            if self.is_alone:
                return None
            raise
        return {name: np.sum([each[name] for each in shares], axis=0) for name in first.integrals}

    def _share_of(self, rank: int, ranks: int, t: int) -> Received.Share:
        share = Received(self.root, self.coupling, rank).at(t)
        if share is None or share.ranks != ranks:
            raise self._lost(t, f"the share of rank {rank} is damaged, or was not recorded")
        return share

    def _lost(self, t: int, reason: str) -> DataLost:
        return DataLost(
            f"The budget of {self.coupling.key} at t={t} could count a cell twice: the grid may "
            f"repeat cells, and {reason}. Record it again, or replay on one rank with no halo.",
            self.coupling.producer,
            time=t,
        )


@dataclass
class RecordedBudgets(Mapping[str, Budget]):
    """One frame's budgets. They are read when asked for, so that only `frame.budget` can fail."""

    repeated: RepeatedCells
    time: int
    counted: Mapping[str, Budget]
    """The budgets over the rank's own cells."""

    def __getitem__(self, name: str) -> Budget:
        own, coupling = self.counted[name], self.repeated.coupling
        if (received := self.repeated.received(self.time)) is None:
            return own
        is_initial = self.time < coupling.first  # Such a read sends just what is received.
        sent = received[name].copy() if is_initial else np.atleast_1d(own.sent)
        return budget(budgeted(coupling)[name], sent, received[name])

    def __iter__(self) -> Iterator[str]:
        return iter(self.counted)

    def __len__(self) -> int:
        return len(self.counted)
