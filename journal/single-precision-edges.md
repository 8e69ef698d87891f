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

**A hundredth was too much for boxes.** An independent tester (a model) sent a uniform flux from a 1° grid to an exact 300 m grid, and got 0.990 and 1.010 beside
a source's edge, where 0.5.0 gave 1. Whole lines meet by chance far more often than corners do. So between boxes the limit is now a thousandth of the target too.

## Polygons against boxes

A rectilinear ring's last edge is now its first against polygons too. A river on the seam had arrived as 1000.06 of 1000. For slivers:

| Option | Result |
| --- | --- |
| Move each corner that is near a line | Not built. About one corner in 10,000 is, by chance, and its cells' fractions would no longer be exact |
| Move the corners of an edge that follows a line | Not built. A third cell at that corner would not move with it, and the gap would lose part of a total |
| Give such an edge a detour along the line, if it is within 3.1e-5° | Built. A 2.4° globe had the 22,350 links of double precision, not 42,537. But NEMO's corners scatter round whole degrees, and 327 of its cells got fractions of 1 ± 2e-5 from a 4° grid. `test_real_grids.py` demands 1e-12 |
| The same, only if one number is the other in 32 bits | Chosen; it adds only `_is_copy` to the last. The same links, and NEMO is as it was. Against a 1° grid, ORCA2 loses 294 slivers and POP 7 |

Quadrilaterals deliver each source to 1e-12. Where a slanting edge meets a detour, the square of the rounding is miscounted: for a lattice that is cut into triangles,
at worst 1e-10 of a source at 2.4°, and 2e-8 at 0.1°. Specks of that size stay at their corners too. Weights for 270,000 polygons took about 0.16 s of processor
time against 0.12 s, on a busy machine.

**Left.** See bugs/values15-08-polygons-own-seam.md.
