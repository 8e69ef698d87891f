# Conservative weights

## The problem

Weights must conserve to rounding on real grids, be quick enough to compute at start-up, and have the
same bits whichever planner computes them from whichever excerpt of the grids.

## What others do

| Source | What it does | What we took |
| --- | --- | --- |
| SCRIP's user guide (Jones) | Overlap areas as line integrals. Three normalizations: `destarea`, `fracarea`, `none` | Line integrals for circles of latitude. Weights are kept as `destarea`, from which both of our normalizations and the fraction follow |
| YAC's page on clipping | Sutherland–Hodgman with typed edges (great circle, meridian, circle of latitude), and six figures of special cases | Sutherland–Hodgman, and true circles of latitude; but not clipping along them |
| CDO's manual for `gencon` | Uses YAC's clipping, and requires that no cell occurs twice | Real oceans do repeat cells (35 sea cells in ORCA2), so we find repeats ourselves |
| ESMF's `ESMF_RegridWeightGen` | Writes the map format that most tools read | The format |

## Choices

**Rectilinear pairs** use the separable formula. A source edge within 1e-10° of a target edge is moved
onto it instead of having its sliver dropped, so rows still sum to 1 and equal grids give exactly 1.

**Polygons against polygons** are clipped by half-spaces in three dimensions. A concave clipping cell
is a fan of signed triangles, which needs no triangulation. Each overlap is a function of its two cells
alone, and the target always cuts; that is all that the same bits need. Sines and arctangents of
corners are taken in C, one at a time, so that they cannot depend on an array's layout.

**Polygons against rectilinear grids** are cut only along meridians. The area north of a circle of
latitude is then an integral round the polygon with everything south of the circle moved onto it. The
integrand is continuous, so a grazing edge or a pole inside a cell needs no case of its own, and an
error in a crossing point is of second order in the area.

**Slivers** are judged by their own width, area over perimeter. A threshold on area alone would also drop
the tiny, real triangles where a corner just crosses an edge. One NEMO cell shows the price:
its corners are 6e-11° off the meridian, and it loses 3e-11 of its area against a cubed sphere.

## Wrong guesses

- *That a `fracarea` map's fractions can be trusted.* Five of seven comparisons with CDO first
  differed by up to 1.0, with identical link counts. CDO 2.5 scales rows to 1 and then writes 1 as the
  fraction of every covered cell. Read as stated, such a map would inflate fluxes at coasts, so the
  reader now recomputes the fractions. ESMF's `fracarea` maps are right as they are.
- *That addresses count from 1.* An OASIS map has 639 links with address 0 and weight 0.
- *That the tree should hold the source.* Building it over a million cells took 0.8 s on one thread. It
  now holds the smaller side, and the larger is streamed past it in batches.
- *That small batches suit threads.* On 16 threads, batches of 4,096, 16,384 and 65,536 cells gave
  best times of 1.5, 1.0 and 0.8 s: the threads were queueing for the GIL between numpy calls.

## Speed

On the million-cell rotated grid, the weights took 2.2 s on one core with libm's sine and cosine, and
1.2 s with series after an exact reduction in degrees. Letting 16 neighbouring cells go down the tree
together cut the search from 0.57 to 0.15 s. Writing netCDF-4 took 0.06 s for 128 MB against 0.20 s
for the classic format, and goes on beside the computation.

What is left on many cores is mostly serial: about 0.45 s to start Python and import Typer, numpy and
netCDF4, and 0.15 s to read the grid.
