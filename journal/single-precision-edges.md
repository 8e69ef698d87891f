# Edges that differ by single precision

**Problem.** Between a grid and its 32-bit copy, every edge left a sliver, so an invalid cell took its neighbour's value (`clients9/12`). A seam that
overlapped by rounding delivered a total of 1000 as 1000.122 (`values10/07`).

**Options, worked through on paper.**

| Option | Why not |
| --- | --- |
| Drop small weights | Their share of a total is lost |
| Move each target corner once, to the nearest source corner | At a rounded seam a corner has two sources. A shard would need sources that it does not touch |
| Move a whole cell that is a copy | Beside a masked source, the unmoved neighbour overlaps it |
| Divide by the moved cell's area | Fractions stay 1, but value × fraction × area, by the grid's own areas, is off by the rounding |

**Chosen.** For each *pair* of cells, the target's edges or corners move onto that source's. Each source then sees targets that tile it, so it is shared
out whole, and a weight depends on its pair alone, whatever the decomposition. In `tests/plan/test_single_precision.py`, totals and fluxes hold to 1e-13; 95 of its
135 cases failed before.

The limit is 3.1e-5°, a thousandth of the source, and a hundredth of the target. With a thousandth of the target, two neighbours of slightly unlike size would
sometimes move their common corner differently. A polygon's pair counts only if its bounds met before the move, since a smaller shard might not know that source.
Bilinear centres move in the same way. Strays are now what the weights leave undelivered, and no longer come from the reverse weights.

**Cost.** A fraction, or a value under `"cell"`, may pass 1 by the rounding. In a merge, a fraction of 0.99999 would give the `rest` a share of every cell. So there,
and in `coverage`, such rows are scaled to 1, and a merged flux is conserved only to that rounding.

**Left.** Grids of two kinds are not moved. Nor is a polygon's edge where a finer source has a corner along it.
