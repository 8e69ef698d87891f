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

## Dense schedules

We expected that packing all of a broker's tables in one pass over its pieces would cure the dense
case. It gave little. The gain came from elsewhere: `dense` happens to put the 16 sources of each
atmosphere cell in one shard, but with land, as in the demo, they straddle shards and travel raw. The
consumer's broker then handed its ranks 103 MB a step, which they summed to 7. It now sums them itself
(`plan/broker_sums.py`). That is derived when a plan is loaded, so stored plans gain too.

| p50 in ms, two runs each, in turns | Before | Both changes (`6be8c77`) |
| --- | --- | --- |
| `dense` | 55.9, 60.6 | 54.8, 55.0 |
| `dense --land` | 70.2, 76.2 | 62.1, 65.1 |

Tables take turns in the kernel, four planes each, so any set of them can be packed together with
nothing compiled for the set. Two refinements were switches in `a7597d5`. The figures are the brokers'
CPU for a step of `dense --land`, in ms, from two runs each:

| | Packing | Deliveries |
| --- | --- | --- |
| Turns of four planes (kept) | 83, 83 | 79, 79 |
| Turns of a quarter of those, to fit the second-level cache | 80, 85 | 77, 81 |
| Prefetching each turn's source planes in order | 82, 81 | 80, 79 |
| Both | 81, 79 | 77, 75 |

Kernels are now an eighth of a broker's time in that case. The interpreter has two fifths and the
operating system a third, mostly for the 1,536 pairs of shards. Packing plain `dense` still takes three
times as long as blocks, since each value is fetched in a cache line of its own. One program for all
tables, in the order of its sources, has not been tried.

## The step with the daily means

A broker folded 0.15 s after a piece came, to keep out of the exchange. But half the demo's ranks
finish up to 0.4 s early, so their folds fell into the other half's exchange. That happened at every
fourth step, and the end of a day is one of those. A broker now folds when its shard's puts have paused.

| `demo --full`, one run each, in ms | p50 | At each end of a day |
| --- | --- | --- |
| Dense, 100 steps of 1 s, before | 79 | 109, 104 |
| Dense, 145 steps of 1 s | 58 | 69, 66, 70 |
| Dense, 50 steps of 2 s | 74 | 102 |
| Blocks, 145 steps of 1 s | 15 | 10, 62, 86 |
| Blocks, 150 steps of 1 s, with means of 12 steps | 29 | Median 37 of twelve; 15 to 76 |

Each figure is the longer of the day's last step and the next. The first row also lacks other gains in
the brokers, and other work shared the host in all five. The run with 2 s steps had 2.74% overhead.

Blocks stayed erratic: ordinary steps ranged from 6 to 120 ms, while no put took over 20. The spikes were
near 0.1 s, which is how long a bundle waited for a straggler. Once ranks have drifted apart, that wait
falls on ranks that do not need the straggler, and the delay feeds the drift. A bundle now goes when no
piece has come for 20 ms, which a saturated exchange seldom allows. In one run each of about 100 steps of 1 s,
the worst end of day went from 77 to 24 ms, against a p50 of 24 and 21. From the sixth step on, no step
took over 62 ms, where about one in ten had.

The first steps are still slow: 110 and 91 ms in the second row. In a profile, the ranks used three
times their usual CPU in step 1. The likely cause is the lagged ice input, which is first read then, so
that each rank fetches and compiles a schedule.

## Few, large ranks

In `fat`, writing a piece takes 2.3 ms, hashing it 1.2 and finishing a frame 1.0. Packing overlaps the
transfer to the head, which took 13 ms although each reader thread was busy for only 6. The threads were
queueing for the interpreter's lock, which they need twice for each stride that they read and hash.

| p50 in ms, two runs each | `fat` |
| --- | --- |
| Strides of 256 KiB | 48.4, 51.3 |
| 1 MiB | 23.5, 22.9 |
| 4 MiB | 17.9, 19.2 |
| The whole piece | 18.1, 19.9 |
| 1 MiB, with `SO_RCVLOWAT` | 24.7, 25.0 |
| 1 MiB, with socket buffers of 4 MiB | 25.1, 24.8 |
| 1 MiB, sending all before packing | 23.3, 25.6 |

A stride of 4 MiB cost `many-fields` 7%, as its hashing then misses the cache. A quarter of the body,
and at least 1 MiB, is kept. Seven ocean ranks with land and 30 fields gain nothing from longer
strides. Hashing each plane as it is written could save at most 1 ms more, and was not built.

The worst steps of `fat` are those that first touch another slot, at 14 ms or more for each 14 MB.
`MADV_POPULATE_WRITE` and `fallocate` were no quicker.

## YAC in strips

Open MPI aborted with "bind on local address (127.0.0.1:0) failed". It binds each socket before it
connects, so every connection needs a port of its own, and this run makes 175,000. With
`IP_BIND_ADDRESS_NO_PORT` preloaded, it runs. Its namespace also had the host's BBR, and now has Reno.

In one run each, YAC's p50 was 206 ms (p99 279) and Gridlink's 33.5 (48.2). An earlier run of YAC, on a
busier host, had 306. At 96 + 120 ranks, YAC's mappings took 36.7 (`st`, the default here), 42.1 (`ss`)
and 52.7 ms (`tt`).

## What recycling masked arrays gains

Processor time to provide one get's 20 masked arrays of 45×60, at `edfc36d`. Each is the median of 150, with a cold cache
on a busy host.

| Way | µs |
| --- | --- |
| Used again, if a fingerprint shows them unchanged and unreferenced | 32 |
| Made anew by setting `__class__` | 67 |
| Made anew by numpy's constructor | 209 |

So the fingerprint, which reads private details of numpy and CPython, gains 35 µs a get. It has not been timed in a whole
exchange.
