# One block layout and one kernel

## The problem

With 896 Python ranks on 32 cores, a rank has well under 1 ms of CPU for a step, with cold caches.
Writing a piece, packing, unpacking and finishing must each be about one call, and a cell must have
the same bits whichever of them sums it.

## The design

Pieces, totals, packets, bundles and deliveries share one layout (`regrid/block.h`). Every operation
is a list of rows, each moved or summed (`regrid/program.h`), checked once when it is compiled.

- **A finished row is already divided.** The first plan was to send a numerator and a denominator.
  A value and a count, scaled so that "all valid" is the same number as for a raw row, let a broker
  merge rows without knowing their kind, keep float32 fields at four bytes, and omit the counts
  when all is valid.
- **Invalid values are stored as zero**, so a sum has no branch, and equal valid values give equal
  bytes for the replay check. Counts are summed once for each distinct mask, not for each field.
- **A cell with one source is a move.** That makes equal grids exact, and takes the division out of
  coarse-to-fine regridding where grids nest.
- **Four planes at a time** share each load of an index and a weight, and give four independent
  chains of additions, without changing the order within one.
- **Masked arrays are made without their constructor.** A plain subclass of `ndarray` is given a
  real masked array's attributes and then its class. A test compares the result with numpy's own.

## Tried

Milliseconds of CPU for one step of all ranks in one process, so that every piece comes from main
memory; best of seven, on a shared AMD EPYC host. The 0.25° ocean sends 20 fields to the 1°
atmosphere. Merely reading the 166 MB of pieces with numpy takes 22 ms.

| Packing | Blocks, 384 ranks | Strips, bundled | 12 ranks |
| --- | --- | --- | --- |
| First version | 48 | 40 | 27 |
| Pointers in registers for a single source block | 49 | 41 | 26 |
| That, and prefetching all of a batch's lines before it | 41 | 32 | 27 |
| That, and prefetching 256 terms ahead instead (kept) | 45 | 29 | 19 |
| 1,024 terms ahead | 50 | 40 | 22 |

The guess that loads were the limit was wrong: it is the latency of memory. Repeats differ by about
a tenth, so the gain for blocks is not established.

In the same test, the other direction costs 10 ms to pack and 33 ms to finish, and the atmosphere's
frames 22 ms: about 0.12 ms a rank for both directions, without writing the pieces.
