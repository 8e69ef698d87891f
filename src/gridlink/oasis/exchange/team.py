"""The ranks that share a partition, and what they do together. A usual put or get needs none."""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats, Ints
from gridlink.oasis.mpi import Comm
from gridlink.regrid import fixup


class Team:
    """A rank with no cells is in no team. It may make the same calls, which then do nothing."""

    def __init__(self, comm: Comm, cells: Ints, owners: Ints, rank: int) -> None:
        self.comm, self.cells, self.size = comm, cells, len(owners)
        self.is_member, self.is_root = comm.size > 0, comm.rank == 0
        self.owned = np.zeros(len(cells), bool)
        """For each of this rank's values: is it the one that counts for its cell?"""
        self.owned[np.unique(cells, return_index=True)[1]] = True
        self.owned &= owners[cells] == rank

    def agree(self, call: str) -> None:
        """Before all else. Entries share the communicator, so one's values could meet another's."""
        for other in set(self.comm.gather(call, str) if self.is_member else ()) - {call}:
            raise UsageError(
                f"this rank is at {call}, but another at {other}. All ranks must keep one order "
                "among entries with CONSERV, CHECKIN, CHECKOUT or a file to read or write."
            )

    def collect(self, values: Floats) -> Floats | None:
        """The whole plane, at the root. A cell that is on no rank has 0."""
        if not self.is_member:
            return None
        places, parts = self._owned_cells, self.comm.gather(values[self.owned], Floats)
        if not self.is_root:
            return None
        whole = np.zeros(self.size)
        whole[np.concatenate(places)] = np.concatenate(parts)
        return whole

    def deal(self, read: Callable[[], Floats]) -> Floats:
        """This rank's cells of a plane that the root reads."""
        if not self.is_member:
            return np.zeros(0)
        places, whole = self._all_cells, read() if self.is_root else np.zeros(0)
        return self.comm.scatter([whole[cells] for cells in places], Floats)

    def add_up(self, sums: list[fixup.ExactSum]) -> list[float]:
        totals = map(fixup.rounded, zip(*self.comm.gather(sums, list[bytes]), strict=True))
        return self.comm.broadcast(list(totals), list[float])

    @cached_property
    def _all_cells(self) -> list[Ints]:
        return self.comm.gather(self.cells, Ints)

    @cached_property
    def _owned_cells(self) -> list[Ints]:
        return self.comm.gather(self.cells[self.owned], Ints)
