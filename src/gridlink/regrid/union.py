"""The share of a target that sources cover, where they may overlap each other, as panels do."""

import numpy as np

from gridlink.grids.arrays import Floats, Ints, distinct, locate, spread, sums
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.regrid import clipping
from gridlink.regrid.overlaps import TWICE
from gridlink.regrid.remainders import remainders
from gridlink.regrid.rows import Rows


def covered_once(overlaps: Rows, source: Cells, target: Cells) -> Floats:
    """For each of these conservative rows, its sum less what it counts twice.

    A source counts only outside the row's larger sources. No other row has a say, so a share has
    the same bits in every shard.
    """
    shares = overlaps.sums()
    if source.rectilinear or not len(overlaps.sources):
        return shares.clip(max=1)
    cells = source.take(locate(source.index, distinct(overlaps.sources))[0])
    row, cell = overlaps.targets(), locate(cells.index, overlaps.sources)[0]
    link, cover = _covered_links(cells, row, cell)
    if not len(link):
        return shares.clip(max=1)
    links, once = distinct(link), overlaps.weights.copy()

    def weigh(batch: slice) -> None:
        own = links[batch]
        at = slice(*np.searchsorted(link, [own[0], own[-1] + 1]))
        pieces, whose = remainders(cells, cell[own], np.searchsorted(own, link[at]), cover[at])
        once[own] = 0
        if len(pieces):
            rows = distinct(row[own])
            found = clipping.conservative(pieces, target.take(rows), False)
            owner = whose[found.sources]
            is_own = rows[found.targets()] == row[own][owner]
            once[own] = sums(owner[is_own], found.weights[is_own], len(own))

    in_batches(weigh, len(links))
    changed = distinct(row[links])
    shares[changed] = sums(row, once, len(shares))[changed]
    return shares.clip(max=1)


def _covered_links(cells: Cells, row: Ints, cell: Ints) -> tuple[Ints, Ints]:
    """Pairs of a link and a larger cell of its row that overlaps the link's cell, by link.

    A row whose cells overlap only as corners with few digits leave them has none.
    """
    among = clipping.conservative(cells, cells, False)
    under, over = among.targets(), locate(cells.index, among.sources)[0]
    size = np.argsort(np.argsort(cells.area(), kind="stable"))
    is_larger = size[over] > size[under]
    under, over, share = under[is_larger], over[is_larger], among.weights[is_larger]
    counts = np.bincount(under, minlength=len(cells))
    link, nth = spread(counts[cell])
    pair = (np.cumsum(counts) - counts)[cell[link]] + nth
    is_in_row = np.isin(row[link] * len(cells) + over[pair], row * len(cells) + cell)
    link, pair = link[is_in_row], pair[is_in_row]
    matters = np.isin(row[link], row[link[share[pair] > TWICE]])
    return link[matters], over[pair[matters]]
