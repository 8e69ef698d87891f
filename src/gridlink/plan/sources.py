"""All producer shards' answers to a query, as one set of cells."""

from collections.abc import Mapping

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints, starts_of
from gridlink.grids.batches import in_batches
from gridlink.plan.cell_query import SourceCells, merge_owned


class Sources:
    """Source cells, *numbered* in order of shard, rank and row of the piece.

    That is the order in which they travel, so that neighbours in a piece are copied together.
    """

    def __init__(self, coupling: Coupling, source_cells: Mapping[str, SourceCells]) -> None:
        self.shards = sorted(source_cells)
        parts = [source_cells[shard] for shard in self.shards]
        rank = np.concatenate([part.rank for part in parts])
        self.cells, kept, fault = merge_owned([p.cells for p in parts], rank, coupling.output.grid)
        if fault := next((part.fault for part in parts if part.fault), fault):
            raise ConfigError(f"{coupling.producer}: {fault}")

        self.ranks = [rank for part in parts for rank in sorted(part.sizes)]
        """The producer ranks. A *piece* here is a place in this list."""
        self.sizes = [part.sizes[rank] for part in parts for rank in sorted(part.sizes)]
        self._shard_of_piece = np.repeat(np.arange(len(parts)), [len(part.sizes) for part in parts])

        piece_of_rank = np.zeros(max(self.ranks) + 1, np.int64)
        piece_of_rank[self.ranks] = np.arange(len(self.ranks))
        piece = piece_of_rank[rank[kept]]
        self.starts = starts_of(np.array(self.sizes))
        row = self.starts[piece] + np.concatenate([p.row for p in parts])[kept]
        self.place = np.argsort(row, kind="stable")
        """For each number, the cell's place in `cells`."""
        self.piece: Ints = piece[self.place]
        self.row: Ints = row[self.place]
        """For each number, its row in all the pieces laid end to end."""
        self._number = np.empty_like(self.place)
        self._number[self.place] = np.arange(len(self.place))

    def __len__(self) -> int:
        return len(self.place)

    def senders(self, direct: bool) -> Ints:
        """For each piece, who sends its rows: itself on a lane, or else its place in `shards`."""
        return np.arange(len(self.ranks)) if direct else self._shard_of_piece

    def number(self, index: Ints) -> Ints:
        """The numbers of the cells with these global indices."""
        known = self.cells.index
        is_dense = len(known) and known[-1] - known[0] < len(index)
        if is_dense:  # A table is then quicker than a search for each.
            before = starts_of(np.bincount(known - known[0]))

        def numbers(batch: slice) -> Ints:
            if is_dense:
                places = before.take(index[batch] - known[0], mode="clip")
            else:
                places = np.searchsorted(known, index[batch])
            return np.asarray(self._number[places])

        return np.concatenate(in_batches(numbers, len(index)))
