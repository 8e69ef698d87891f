# Where an exchange's time goes

Figures are p50 in milliseconds from `benchmarks.exchange`, single runs of 20 to 25 steps on an idle
32-core AMD EPYC virtual machine with Debian's Python 3.11. Runs differ by about 10%. On it, YAC over
TCP took 39 (blocks), 19 (fat) and 1.2 (small), and the bare-sockets floor 28.5 (blocks).

## The baseline

Commit `719f2f8` is the first that runs the whole of `gridlink demo --full` with every value checked. Later versions
are compared with it.

| At `719f2f8` | |
| --- | --- |
| blocks, 384 + 512 ranks | 74.8; p99 83.7; first frame after 2.0 s |
| fat, 12 + 16 ranks | 61.2 |
| small, 16 + 16 ranks | 8.7 |
| `demo --full`, 50 steps of 1 s, on a busy host | 1,492,732,800 values, none wrong; overhead 3.1% |
| The same, dense | none wrong; overhead 28.8% |

## The wrong guess

We expected passes over memory to decide the figure. At 896 ranks they do not. A profile gave
the kernels and copies 15% of a broker's time, and the interpreter 55%. With 28 processes to a core,
each wakes to cold caches and a cold TLB: a step's 120 calls in a rank cost 0.7 ms, some ten times their
warm price. So the thing to count is wake-ups, and the calls in each.

## Steps taken

| Change | blocks | fat | small |
| --- | --- | --- | --- |
| Baseline: a put, an ask and a done each go down the chain | 74.8 | 61.2 | 8.7 |
| A put asks for the next reads in advance (`dca3411`) | 58.2 direct, 54.4 bundled | 60.4 | 9.3 |
| Packing during the acknowledgement, `sendfile`, Reno, shorter kernel calls (`bb1d2e7`) | 46.8 direct, 42.0 bundled | 42.4 | 6.4 |

Asking in advance took the brokers from 4,900 wake-ups a step to 1,800. Its cost is one case of
leniency: if a rank *and* its tail die after a put, nobody knows whether the following get returned,
and a new life may begin on either side of it. While the tail lives, a word in shared memory settles it.

## Direct or bundled

The bare-sockets floor had direct ahead for blocks, 31 to 39. It sent raw cells in its bundles. Finishing cells for
a whole shard sends a sixteenth of the bytes, and a packet costs about 50 µs at each end against 100 µs
for a delivery, so where ranks share cores bundles win (42.0 to 46.8), and where each has its own core
direct does (9.3 to 24.8 on the small case). Both are kept, and the cost model is told the cores.

Bundles first waited 30 ms for stragglers. That is shorter than a saturated exchange, so nearly every
step was split into partial bundles, whose gathers were compiled anew each time: 2.6 ms a broker and
step under the profiler. They now wait up to 100 ms, while pieces keep coming.

## Tried and dropped

The first four were switches in commit `4593a70`.

| Idea | Result | Why not |
| --- | --- | --- |
| `SCHED_BATCH` for all brokers | blocks 54.0 → 50.4 | Beside ranks that spin in MPI, a broker would wait a time slice at each hop. Kept where brokers outnumber the cores |
| Huge pages for a broker's heap | 53.0, against 52.2 to 58.0 | Within the noise, and it unshares memory |
| `sendfile` for every piece over 64 KB | blocks 52.2 → 58.0; fat 54.9 → 48.4 | Kept from 1 MiB, where the piece has left the cache anyway |
| Reading bodies on threads from 500 KB | small 8.1 → 12.3 | The hand-over costs more than the copy |
| Reading a turn's middling bodies on four C threads (`6a02fa6`) | small, four pairs on a busy host: 7.1 to 12.2 without, 8.2 to 11.1 with; p99 up by half | No gain seen, and the loop waits for the slowest thread |

The host's default congestion control was BBR, which paces bursts after a silence. Reno left p50 alone
and took p99 from 126 to 65 for blocks, and from 146 to 80 for fat.

Reader threads at first gained almost nothing (37 ms to take 166 MB, against 48 on one thread), since
each 100 KB cost three hand-overs of the interpreter's lock. Blocking reads of 1 MiB cut those. A bare
program with the same threads takes 13 ms.

## The second pass

The first pass left blocks 18% behind YAC. Two kinds of 32-core machine were used from here on: an EPYC
Milan that ran nothing else, for the figures below, and a faster, shared Genoa for profiles. Figures are
medians of three runs, and those of one row were taken in turns.

A system-wide profile of the timed span alone gave 860 ms of processor time a step: 410 in the
interpreter, 240 in the kernel and 210 in copies, kernels and hashes. That is 27 ms on 32 cores, so a
quarter of the exchange was cores standing idle while others had queues.

| Change | blocks | small |
| --- | --- | --- |
| Framing in C, turns, drafts, and `type(x) is` for `isinstance` (`d375c7a`, `a61143b`) | 46.2 → 42.8 | 6.9 → 6.6 |
| One session for a host's brokers (`6ee80b5`) | 42.8 → 38.7 | |
| `sendfile` from 128 KiB (`6e62559`) | 38.2 → 37.3 | 6.4 → 5.5 |
| Drafts, once `sendfile` was there | | 5.6 → 5.2 |

**Sessions.** `nice` on the brokers changed nothing, not even their count of wake-ups, and that was the clue.
With autogroups, Linux shares the cores among sessions first. Each broker had called `setsid`, and so
weighed as much as all 896 ranks together. Lowering the brokers' common group further cut their processor
time from 295 to 217 ms, by larger batches, but the exchange was no quicker (40.5).

**`sendfile`** had been measured as a loss for middling pieces, in single runs on a busy host. That was noise,
or the cost of its Python path. It spares the kernel clearing and filling fresh pages.

**Drafts** bend the rule that nothing leaves before it is saved, so they were held to the same end: a draft is
unusable until a later message names its digest. The simulator catches a consumer that takes one at once.

**Several cores for middling bodies** had failed before because the loop's thread then hashed bytes that were in
another core's cache. Each thread now hashes what it read. On the Genoa, one, two and four threads gave
7.0, 5.8 and 5.3 for the small case. On the Milan they gave 5.1, 4.9 and 5.2, and eight 5.7. Four are kept.
Pinning them changed nothing.

### Compiling the path with mypyc

Commit `2674f97` compiles the 29 modules of a step. We expected the interpreter's half to shrink to a third.
Time in the evaluation loop did fall by three quarters, but all processor time only by 11%, and p50 by 3%
(38.9 → 37.8, two pairs on the Genoa). The misses had moved into dictionary and attribute lookups: it is the objects that are
cold, not the bytecode. It also brought two run-time errors that only compiled code has, and the
simulator, which substitutes classes, could not have tested what shipped. It was dropped for 440 lines of C
in the framing alone.

Huge pages for a broker's heap (by `MADV_COLLAPSE`), longer and shorter time slices, and leaving
`SCHED_BATCH` out were all within the noise, or worse.

## What is left

A rank and its share of two brokers cost about 0.9 ms of processor time a step, of which the benchmark's
own barrier and loop are a part. The bare-sockets floor is 29 ms on the Milan, so half of YAC's time is out
of reach for anything that makes a second copy there. With few ranks that copy is itself the gap: one
broker has to take 10 MB out of the kernel, in about 2 ms, and YAC's whole step takes 1.5.

## The third pass

The lull, the shared stock, running totals and deputies came after the second pass. Timed in turns with 0.2.0
(`c055c5c`) on the Milan, they had cost nothing that showed through the noise. That noise was the host's other
guests: with 78 s of stolen processor time in a run, blocks took 63.9, and with none 37.6.

We traced every event of the two cases with few ranks.

**`small`** is one broker's serial work. All ranks have sent by 1.9 ms. The broker then needs until 4.7 to read and hash
16 pieces and until 5.5 to acknowledge, and the last frame is done at 6.3. Its helper threads begin 0.1 to 0.7 ms after they
are asked, so four read hardly faster than one.

**`fat`.** A reader thread hashed its quarter of a body in 0.2 ms, but often took 2 to 7 ms to get back to its socket.
Each stride means two turns at the interpreter's lock, and a wake-up is dear on a virtual machine. Strides were
there to hash bytes while they were in cache, and that was the wrong thing to save: 16, 4 and 1 strides gave 40.4, 31.0 and 28.1.
One call now reads a body. It won all nine pairs with the commit before it, by about a tenth. Against 0.2.0 it showed no gain
in one sitting (31.0 to 30.3), and won all six pairs of the next (27.2 to 30.2).

**`out=`** was slow by a mistake. Such a frame borrows only the masks of its sheet, so the sheet looked changed, not lent,
and every get made its 20 masked arrays anew. Mending that took the ranks' extra processor time from about 190 to 115 ms a step, on a noisy host.
The rest is checking and wrapping the caller's arrays. Keeping the wrappers would mean holding on to those arrays, and was not built.

**A rank's memory** was given as 14.5 MB: the imports, plus the growth of a forked rank. But a forked rank's growth is mostly its
parent's pages, copied when a reference count changes. Ranks that start on their own had 8.3. Doing without `difflib`, `secrets` and,
until somebody dials the rank, OpenSSL left 7.3.

| Tried and dropped | Result, in three runs each |
| --- | --- |
| Ranks spin for 5 ms before they sleep, as MPI's do | small 6.2 → 6.3, at three times the processor time |
| No drafts | small 6.2 → 6.6 |
| Eight reader threads, or one | small 6.2 → 6.5, or 6.3 |
| Ranks bound to cores, as YAC's are | small 6.9 → 6.3; fat 34.5 → 31.5. That is the launcher's choice, and the benchmark stays as it was |
| Reader threads bound too | fat 28.5 → 26.5; small no better. A broker cannot know which cores a model leaves free |
| A synced write waits 25 ms for more pieces | disk 299 → 273, but 231 → 257 in the first pair, and a lone put would pay it all |
