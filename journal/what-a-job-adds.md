# What a job adds to the step

**Problem.** In a job with `"accept"`, the whole job's step must be at most YAC's, and 1.1 times that with 128 ranks to a broker. It was 1.03 and 1.32 times. A job added 14 and 19 ms to `together`'s step.

**Decision.** Nothing was changed. Two trials gained, but each would cost real nodes more than it saves this one host. [A patch](paths/trials-in-a-job.patch) has every switch and script.

All runs had 977 ranks and 96 steps, on 32 cores, in three sittings. Times are in ms.

## The profile

Processor time for a step, from `perf` at 500 Hz. It finds about nine tenths of what the processes count.

| | 16 ranks to a broker | 128 |
| --- | --- | --- |
| The step, under `perf` | 62 | 86 |
| Ranks, with the benchmark's checks | 744 | 693 |
| Brokers' main threads; of that, Python | 484; 336 | 168; 127 |
| Their pools, which fold; of that, Python | Under 14 | 175; 95 |
| **The writers of puts** | **198** | **171** |
| Of that: the copy; the rest of the write; the answer | 81; 54; 39 | 65; 44; 36 |
| Couriers; lines | 118; 111 | 67; 111 |
| Idle | 114 | 853 |

The main thread's Python is flat. At an eighth of the size, bases take 6.5% of it, noting puts for their files 4%, and changing files 2.5%.

**With 16 ranks to a broker the cores are full, and the copies cost far more than their own time.** A run that made every round trip and skipped only the writes took 51 ms, against 61 with them and 45 outside a job.
It saved 313 ms of processor time, though the writes themselves take 135. Ranks alone saved 73. The 430 MB that a step copies probably take the memory and the caches from all the others.

**With 128, a quarter of the cores idle, and puts wait for credit.** Half of the critical path, 48 to 51 ms of 80, is in puts that take over 60 ms. With `max_behind = 16` on every input, the p90 of the atmosphere's
puts fell from 80 to 23 ms. Credit takes a turn of Python at the consumer, near, far and near again, and each such turn now serves 128 ranks. More room did not clearly shorten the step: its dozens took 69 to 89 ms,
against 72 to 97, and both runs were disturbed.

## The roofline

| Bound | 16 ranks to a broker | 128 |
| --- | --- | --- |
| The step, in these sittings | 61 to 70 | 74 to 81 |
| With no idle core | 58 | 55 |
| With no write, which is unsafe | 51 | 66 |
| With no job's logs at all | 45 | 54 |
| [The bare probe, and the writes on one idle core](bases.md#the-roofline) | 32 | 32 |

So even free writes would miss the must with 128. That needs credit that does not wait for Python.

## The attempts, each alone

| Attempt | Ranks to a broker | Without | With | Kept |
| --- | --- | --- | --- | --- |
| **A spent file is mapped, and written over past the cache** | 16 | 70, 65, and 61 to 67 earlier | **59, 58** | No |
| | 128 | 79, 81 | 73 | |
| **Folds of up to 16 MiB in the turn, and not in the pool** | 128 | 74 to 81, in five quiet runs | **68, 69**, and 82 and 85 on a disturbed host | No |
| Its brokers' processor time | | 883 to 935 | 842, 797, 859, 853 | |
| The same under `together`, with packets | 128 | 57 | 55 | |
| Far keeps a piece in the cache for its writer | 16 | 61 | 64 | No |
| Half as many bases and files | 16 | 62.5 | 61.4 | No. It is noise, and needs more dirty pages |
| A writer for each 16 ranks; for each 128 | 128 | 75 | 78; 82 | No. 32 stays |
| Two folding threads | 128 | 74 | 89 | No |
| Twelve line threads, not four | 128 | 79 | 157 | No. The cause was not sought |
| The GIL changes hands after 0.5 ms, not 5 | 128 | 79 | 81 | No |

The mapping would probably meet the first must. But a quota or a file server's error would then reach the broker as `SIGBUS`, and no longer as a failed write that it survives. Parallel file systems also take a fault for each page.
Only ext4 could be tried, and a real node has its own memory for its own copies.

Folding in the turn saves each fold two changes of thread. But it gives up folding on a real node's spare cores, and 256 such folds at a window's end could keep a broker from its heartbeat.
This job's folds are of 3.9 MB, so a limit just above that would be fitted to the benchmark.
