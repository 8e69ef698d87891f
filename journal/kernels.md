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

## Cold calls

A real rank is slower than that test says, because its code and Python objects are cold too. CPU
microseconds in the calls of one step, inside the ranks of `benchmarks.exchange`, on eight cores of
a busy host. Blocks is a quarter of the usual case: 96 + 128 ranks, with as many cells each.

| Before → after | Write | Pack, all lanes | Finish |
| --- | --- | --- | --- |
| Blocks, ocean | 141 → 134 | 118 → 110 | 180 → 125 |
| Blocks, atmosphere | 54 → 38 | 42 → 29 | 111 → 55 |
| Two equal grids | 223 → 193 | 132 → 10 | 212 → 131 |
| 12 + 16 ranks, ocean (all cores, mean of two runs) | 4,200 → 2,200 | 2,200 → 2,200 | 1,900 → 1,400 |

- **A dropped frame's arrays are used again**, not only its memory. A user may have changed a shape,
  a fill value or a flag, or kept a view, so `regrid/fingerprint.h` compares all of that and every
  reference count with how the arrays were made. On any difference they are made afresh.
- **Arrays are read through numpy's C interface**, and a call's bookkeeping is on the stack. The
  buffer protocol and a `malloc` for each loan touched far more cold memory.
- **A route that is a whole piece is that piece.** It needs no copy and no second digest.
- **Scattered moves read a copy of their sources** and write in order. Finishing the round-robin
  ocean went from 55 to 43 ms in the test above; blocks gained little.
- **Results over 4 MB bypass the cache.** Writing the 12 large pieces went from 16 to 10 ms. Smaller
  results would be written faster that way too (160 MB in planes of 21 KB: 11 ms for 22), but
  whoever reads them next would pay it back, and the model's reading is not in the benchmark.
- **Folds.** Adding four pieces in one pass took 12% off a mean. Minima and maxima without a branch
  take half the time they did, and still twice a mean's.

Tried and dropped:

| Idea | Packing, before → after, in ms |
| --- | --- |
| A compiled list of the cache lines that sums read, prefetched across batches | Blocks 32 → 28 to 46; 12 ranks 16 → 19 to 22 |
| Four neighbouring terms at once, with a transposition that keeps their order | Blocks 35 → 33 to 42; 12 ranks 20 → 18 to 26 |

The ranges are over prefetch distances. Sums wait for memory, not for instructions.

Packing a round-robin ocean still takes 180 ms, five times as long as blocks. Each consumer shard's
table uses about one value of each cache line, so a broker reads its pieces eight times over.
Packing all of a broker's tables in one pass should cure that, and has not been tried.
