# Where the time goes

## The questions

One host cannot answer these. Its 960 ranks share 32 cores, its brokers share one disk, and its network is loopback.

| Question | Machines |
| --- | --- |
| How long does Halvard take inside a scheduler's job, and with `recover = "together"`, beside the hardware's limit? | 60 |
| In each phase, do the machines compute, send, write or wait? | 60 |
| Which machines finish last, and why? | 60 |

## The runs

Commit 47c504fe ran Halvard on 60 virtual machines of one core each: 960 model ranks, eight archiver ranks and the viewer. In each step the
models put 193 MB, of which 138 MB are not land and are kept twice. There were six runs, in turns: three in a scheduler's job
(`PBS_JOBID` was set), and three in a job with `recover = "together"`. Each checked 2.8 billion values, and none was wrong. No run hung.

A run had 12 steps to warm up, 72 steps in which the models only fill, exchange and check their fields, and 12 steps with 2 s of work. Twelve *free*
steps, which have the work and no coupler, took turns with those. Every step ends with a global sum. Checkpoints and daily means come every 48 steps.

**Treat the tails with care.** These machines share their hosts, which took 8–9% of each core away during the exchanges, and from single machines up to a
second in one step. Linux counts that as *steal*. Their speeds also differ by a factor of two.

## The table: in a scheduler's job

Figures are means of the three runs, and of the steps in them. A machine has finished a phase when all its ranks have.

| | Start | Join and planning | A step that only exchanges | A step with 2 s of work | The end |
| --- | --- | --- | --- | --- | --- |
| From | The commands' start | The last call of `join` | The sum before it | The sum before it | The last sum |
| Until | Ranks call `join` | Their first frames | They reach the next sum | They reach the next sum | The command exits |
| **It took** | **26.3 s** | **2.4 s** | **717 ms** | **3,661 ms** | **10.4 s** |
| In each run | 27.5, 28.3, 23.2 | 2.3, 2.4, 2.6 | 649, 703, 800 | 3,385, 3,949, 3,650 | 9.3, 12.5, 9.2 |
| **[The limit](#the-limit)** | **5.5 s** | **0.06 s** | **81 ms** | **1,970 ms** | **1.7 s** |
| Times the limit | 4.8 | 40 | 8.9 | 1.9 | 6.1 |
| Half of the machines had finished | 14.4 s | 1.1 s | 288 ms | 2,411 ms | 9.7 s |
| 90% had | 16.4 s | 1.4 s | 464 ms | 2,643 ms | 9.8 s |
| The last had | 26.3 s | 2.4 s | 709 ms | 3,658 ms | 10.4 s |
| The long tail | 9.9 s | 1.0 s | 245 ms | 1,015 ms | 0.6 s |
| A put: p50, p99, worst, ms | | | 77, 335, 2,084 | 82, 372, 830 | |
| A get: p50, p99, worst, ms | | | 34, 386, 1,728 | 39, 436, 841 | |
| **Shares of the time up to the 90%** | | | | | |
| Computing in ranks | 36% | 7% | 13% | 73% | 18% |
| (of that, in Gridlink's calls) | | | (8%) | (1%) | |
| Computing in brokers, with their writes | 6% | 18% | 22% | 5% | 4% |
| Computing in supervisors, etcd and consumers | 6% | 0% | 0% | 0% | 3% |
| Computing in kernel threads | 1% | 2% | 3% | 2% | 1% |
| Sending and receiving, in the network's tunnel | 2% | 11% | 12% | 4% | 2% |
| Waiting for the disk | 0% | 1% | 1% | 0% | 0% |
| Waiting for other machines | 44% | 53% | 37% | 9% | 67% |
| For what | The seeds, then the last rank | The plan and the first puts | Holders 4%, frames 8%, the sum 26% | Holders 1%, the sum 7% | The last rank's exit |
| Steal | 3% | 6% | 9% | 5% | 4% |
| The measuring itself | 2% | 2% | 2% | 2% | 2% |
| **[Why the last was last](#the-last-machines)** | A slow machine | More work | Steal, or a slow machine | The same | It waited for a slow machine, or was one |

The start, the planning, those 84 steps and the end add up to **126, 141 and 136 s, against a limit of 37 s.**

## The same with `recover = "together"`

| | Start | Join and planning | A step that only exchanges | A step with 2 s of work | The end |
| --- | --- | --- | --- | --- | --- |
| **It took** | **25.6 s** | **2.0 s** | **422 ms** | **3,236 ms** | **8.3 s** |
| In each run | 25.5, 23.2, 28.2 | 2.3, 1.9, 1.8 | 448, 428, 391 | 3,027, 3,639, 3,042 | 8.5, 9.8, 6.6 |
| **The limit** | **5.5 s** | **0.06 s** | **78 ms** | **1,967 ms** | **1.7 s** |
| Times the limit | 4.7 | 35 | 5.4 | 1.6 | 4.9 |
| Half of the machines had finished | 15.4 s | 0.7 s | 148 ms | 2,220 ms | 7.5 s |
| 90% had | 17.3 s | 1.1 s | 262 ms | 2,387 ms | 7.6 s |
| The last had | 25.6 s | 2.0 s | 415 ms | 3,230 ms | 8.3 s |
| The long tail | 8.3 s | 0.9 s | 153 ms | 843 ms | 0.7 s |
| A put: p50, p99, worst, ms | | | 21, 148, 629 | 21, 176, 540 | |
| A get: p50, p99, worst, ms | | | 23, 257, 833 | 24, 322, 604 | |
| **Shares of the time up to the 90%** | | | | | |
| Computing in ranks | 34% | 8% | 19% | 80% | 24% |
| (of that, in Gridlink's calls) | | | (10%) | (1%) | |
| Computing in brokers, with their writes | 5% | 17% | 7% | 2% | 4% |
| Computing in supervisors, etcd and consumers | 6% | 0% | 0% | 0% | 4% |
| Computing in kernel threads | 1% | 2% | 3% | 1% | 1% |
| Sending and receiving, in the network's tunnel | 2% | 6% | 14% | 4% | 2% |
| Waiting for the disk | 0% | 0% | 0% | 0% | 0% |
| Waiting for other machines | 47% | 58% | 46% | 7% | 59% |
| For what | As above | As above | Holders 5%, frames 9%, the sum 32% | Holders 1%, the sum 6% | As above |
| Steal | 4% | 6% | 8% | 4% | 4% |
| The measuring itself | 2% | 2% | 2% | 2% | 2% |

The last machines were last for the same reasons. The phases add up to **105, 109 and 101 s, against a limit of 36 s.**

## Coupling overhead

The working step looks close to its limit only because most of it is the models' work. What counts is the time beyond a free step.

| ms | In a job | With `together` |
| --- | --- | --- |
| A free step | 3,242 | 2,980 |
| What coupling added, with its 95% interval | 419 ± 280, or 13% | 256 ± 283, or 9% |
| What it added until half of the machines had finished, in each run | 280, 298, 283 | 128, 141, 117 |
| The limit for that | 60 | 57 |

A free step has nearly the same long tail as a coupled one, 956 and 766 ms, and that noise makes the second row rough. The third row repeats well, so use it to
compare builds. One of the 12 working steps has a checkpoint and daily means, which is four times their real share.

## The limit

Plain Python measured each machine before and after the runs. For the network the machines formed 30 pairs, which all sent at once.
6.9 MB is what an ocean machine without land puts in a step. Each machine gave its median of 5 to 200 tries.

| ms, before; after | The median machine | The 90th percentile | The slowest |
| --- | --- | --- | --- |
| A round trip | 1.8; 1.4 | 3.2; 2.5 | 7.1; 4.0 |
| Send 6.9 MB, and get an answer | 45; 41 | 70; 70 | 155; 138 |
| The same, with both ends appending and syncing it first | 66; 60 | 87; 96 | 188; 150 |
| Append and sync 4 kB | 0.23; 0.21 | 0.30; 0.27 | 0.42; 0.50 |
| Append and sync 6.9 MB | 15; 16 | 20; 19 | 23; 37 |
| Overwrite and sync 6.9 MB | 3.0; 3.6 | 4.5; 5.2 | 14; 14 |
| Copy 6.9 MB in memory | 0.8; 0.7 | 1.1; 1.0 | 1.9; 1.7 |
| Start Python, import numpy and the client, and exit (a mean of four, afterwards only) | 345 | 437 | 839 |

The limits are those of the median machine.

- **An exchange: 57 ms, or 60 with a sync.** That ocean machine sends 8.7 MB: the second copy and its readers' rows. At the measured 160 MB/s that takes 54 ms.
  One copy in memory and one round trip add 3 ms. A sync that overwrites adds 3 more. On the slowest link the same count gives about 190 ms.
- **A step** adds the models' own processor time on a machine: 21 ms to fill and check the fields, or 1,910 ms with the work.
- **The start** is 16 starts of Python on one core. **The end** is the 1.7 s that a median machine's ranks took to close and exit.
- **Join and planning** is given one exchange. Computing the weights is not counted, so that limit is too low.

## The last machines

- **The start.** No machine starts its ranks for the first 7–9 s, while the seeds form etcd and elect a coordinator. Machine 0 was then last in all six runs.
  It is a seed, and it is slow: Python starts there in 0.81 s. Its ranks needed 10 s of processor time to reach `join`, against 5.7 s on the median machine.
- **Join and planning.** Machine 59 was last in all six runs. It has ice ranks and the viewer, and it sent 36 MB in that phase, while an average machine had sent 6 MB by the 90%.
- **The steps that only exchange.** Of 432 steps, the last machine lost over a fifth of the step to steal in 287. In 58 others it waited that long for a holder or a frame. In the
  remaining 87 it was busy, and in 73 of those it was machine 0. A step's length follows the largest steal on any machine, with a correlation of 0.91 in a job and 0.95 with `together`.
  In the tenth of the steps with the least steal, a step still took 488 and 265 ms.
- **The working steps.** The last machine was hardly ever idle, and lost 22–26% to steal. Machine 0 or 34 was last in 51 of 72 coupled steps, and in 45 of 72 free ones.
  These two were also the slowest to start Python.
- **The end.** The median machine's ranks were gone after 2.1 s, and the last machine's after 5–10 s. All commands wait for those, and exit 2–3 s later.
- **No fault was given,** and the coordinator never changed. Yet shards moved 2, 6 and 8 times in a job, and 0, 2 and 0 times with `together`. Half of the moves took a copy from a holder with a slow
  processor. The other half gave one to such a holder as soon as it counted as well again. One shard moved five times in 40 s, and a move took up to 14 s to copy its backlog.

## What to speed up first

1. **The brokers' work in a scheduler's job.** A broker uses 111 ms of its core in each step there, and 24 ms with `together`. The ranks' calls use 36 and 26 ms.
   That is the main reason why the median machine takes 288 ms instead of 148. The disk is not the cause: machines wait for it for 1% of the time, and syncing
   costs the bare probe 20 ms. In a job every put goes by the log, and the courier sent no bundle, against 25,000 with `together`. On six brokers, Python's main thread had 39–52% of the
   processor time. A machine also makes 85 flushes in a step, and writes 8.7 MB for the 4.6 MB that it holds. So keep a job's puts on the native path, and write each piece once, in place.
2. **The bytes sent, and the ranks' calls.** With `together` the median machine is within twice the limit. What is left there is the tunnel, at 39 ms a step, then the calls and the broker.
3. **Holders that stall.** After the 90% comes another third of an exchanging step. Most of that is the hosts' doing, and a global sum waits for a stalled machine with any coupler. But Gridlink can stop giving
   copies back to a machine that was slow a few seconds ago. What those moves cost was not measured apart.
4. **The start and the end.** Ranks could load while the seeds meet, which would save up to 8 s of 26. That matters only for short jobs.

## How it was measured, and what was not

The runs were `benchmarks.scale demo`, with [throwaway additions](paths/tracing-the-whole-job.patch). Each rank noted the time and its processor time around every call. On each machine a sampler
read the processor clocks of all the run's processes and of the kernel's threads every 20 ms, with the idle, disk-wait and steal times in `/proc/stat`.
The machines' clocks were compared before each run.

- The tunnel's share is the busy time that none of those had. It is 2% even in a free step. Time in a rank's or broker's own socket calls counts as its computing.
- Idle time in a step counts as waiting for holders until the machine's last put returns, for frames until its last get returns, and then for the sum. What the other phases wait for
  was read from the samples' order and the logs.
- A rank leaves the demo's global sum 14–17 ms after the first rank does, or 110 ms at the p99. Steps include that.
- The benchmark's own pause after the first frames is left out, and so are the steps that warm up.
- A step with a checkpoint and daily means took 748, 1,574 and 880 ms in a job, and 1,198, 1,103 and 610 ms with `together`. The means above include it.
- The machines share no folder, so the archiver checked its means and wrote no files. Under `together` the demo's consumers needed `checkpoint_every`.
- A sync on these disks takes 0.2 ms. A parallel file system, and nodes with a core for each rank, remain unmeasured. There the disk may well come first.
- A seventh, shorter run sampled six brokers with py-spy. On one core half of its samples fell on two calls that wake another thread or process, so that profile was not used.

## The questions after the native calls

The digests on disk are gone, and usual puts and gets are native, with standing pulls and batches. On one host all ranks queue for 32 cores, and talk over loopback, so it cannot answer these.

| Question | Machines |
| --- | --- |
| How did those changes move the step where each machine has its own link, outside a job with checkpoints and with `together`? | 60 |
| What is the bottleneck there now? | 60 |

**The answers.** The ranks and brokers do a fifth less, but the step has not become measurably shorter. The bottleneck is the wait for whichever machine its host has stalled, and then the
network's tunnel. The runs also showed that [the ocean's puts are not native](#long-puts-are-not-native-on-these-links) on these links, which loopback hides.

### The second table

Commit c81a7892 ran on 60 new machines of one core each, [measured as before](#how-it-was-measured-and-what-was-not). Each run had 12 steps to warm up, 48 that only exchange, and 8 with 2 s of work, which took turns with 8 free steps.
One of the 48 has a checkpoint and daily means, and none of the 8. Each run checked 2.0 billion values, and none was wrong. Figures are means of three runs.
**Puts in a job are still synced, and that case was not run again.** These machines share their hosts, and each one's traffic goes through a tunnel on its own core.

Outside a job, the models have checkpoints, and the archiver and the viewer have the default `lost_reads`:

| Outside a job | Start | Join and planning | A step that only exchanges | A step with 2 s of work | The end |
| --- | --- | --- | --- | --- | --- |
| **It took** | **17.0 s** | **1.5 s** | **363 ms** | **2,756 ms** | **7.1 s** |
| In each run | 16.8, 14.5, 19.7 | 1.9, 1.7, 1.1 | 458, 374, 255 | 2,951, 2,885, 2,431 | 7.7, 7.1, 6.6 |
| **The limit** | **5.5 s** | **0.05 s** | **73 ms** | **1,954 ms** | **2.1 s** |
| Times the limit | 3.1 | 30 | 5.0 | 1.4 | 3.4 |
| Half of the machines had finished | 11.8 s | 0.6 s | 157 ms | 2,181 ms | 6.8 s |
| 90% had | 13.5 s | 0.8 s | 250 ms | 2,287 ms | 6.9 s |
| The last had | 17.0 s | 1.5 s | 356 ms | 2,753 ms | 7.1 s |
| The long tail | 3.5 s | 0.7 s | 106 ms | 466 ms | 0.2 s |
| A put: p50, p99, worst, ms | | | 13, 138, 1,227 | 13, 100, 709 | |
| A get: p50, p99, worst, ms | | | 16, 240, 1,737 | 18, 192, 714 | |
| **Shares of the time up to the 90%** | | | | | |
| Computing in ranks | 45% | 10% | 19% | 84% | 30% |
| (of that, in Gridlink's calls) | | | (10%) | (1%) | |
| Computing in brokers, with their writes | 7% | 20% | 9% | 2% | 5% |
| Computing in supervisors, etcd and consumers | 6% | 1% | 1% | 0% | 5% |
| Computing in kernel threads | 1% | 2% | 4% | 2% | 1% |
| Sending and receiving, in the network's tunnel | 2% | 6% | 13% | 3% | 2% |
| Waiting for the disk | 0% | 0% | 0% | 0% | 0% |
| Waiting for other machines | 35% | 54% | 47% | 4% | 52% |
| For what | The seeds, then the last rank | The plan and the first puts | Holders 6%, frames 12%, the sum 29% | The sum | The last rank's exit |
| Steal | 2% | 5% | 5% | 3% | 3% |
| The measuring itself | 2% | 2% | 2% | 2% | 2% |
| **Why the last was last** | A seed's extra work, in two runs | More work: the viewer's machine | Steal in 76 of 144 steps, waiting in 31, busy in 37 | Steal took 17% of it | Steal took 9% of it |

| In a job, with `together` | Start | Join and planning | A step that only exchanges | A step with 2 s of work | The end |
| --- | --- | --- | --- | --- | --- |
| **It took** | **15.7 s** | **1.9 s** | **280 ms** | **2,642 ms** | **6.6 s** |
| In each run | 15.3, 16.8, 15.0 | 2.2, 1.7, 1.7 | 326, 212, 301 | 2,663, 2,479, 2,784 | 6.3, 7.0, 6.6 |
| Times the same limit | 2.9 | 38 | 3.8 | 1.4 | 3.1 |
| Half of the machines had finished | 10.7 s | 0.6 s | 118 ms | 2,179 ms | 6.2 s |
| 90% had | 12.1 s | 0.9 s | 187 ms | 2,284 ms | 6.3 s |
| The last had | 15.7 s | 1.9 s | 275 ms | 2,640 ms | 6.6 s |
| The long tail | 3.6 s | 1.0 s | 88 ms | 356 ms | 0.3 s |
| A put: p50, p99, worst, ms | | | 13, 90, 490 | 13, 97, 316 | |
| A get: p50, p99, worst, ms | | | 16, 182, 913 | 17, 177, 386 | |
| **Shares of the time up to the 90%** | | | | | |
| Computing in ranks | 47% | 10% | 23% | 84% | 33% |
| (of that, in Gridlink's calls) | | | (10%) | (1%) | |
| Computing in brokers, with their writes | 5% | 19% | 8% | 2% | 4% |
| Computing in supervisors, etcd and consumers | 7% | 1% | 1% | 0% | 5% |
| Computing in kernel threads | 1% | 2% | 4% | 2% | 1% |
| Sending and receiving, in the network's tunnel | 2% | 7% | 16% | 4% | 2% |
| Waiting for the disk | 0% | 0% | 0% | 0% | 0% |
| Waiting for other machines | 34% | 55% | 42% | 5% | 51% |
| For what | As above | As above | Holders 4%, frames 10%, the sum 28% | The sum | As above |
| Steal | 2% | 5% | 5% | 3% | 3% |
| The measuring itself | 2% | 2% | 2% | 2% | 2% |
| **Why the last was last** | A seed's extra work | More work: the viewer's machine | Steal in 78 of 144 steps, waiting in 28, busy in 38 | Steal took 14% of it | Steal took 21% of it |

The phases add up to **65 s outside a job and 59 s with `together`, against a limit of 27 s.** What the start, the planning and the end wait for is taken from the first table.

The limit is counted [as before](#the-limit). The median machine sent 6.9 MB in 39 ms before the runs and 43 ms after, so an exchange needs 54 ms. The models' own work adds 19 or 1,900 ms.
A round trip took 1.1 and 1.3 ms. The start's limit is the first table's. The end's is the processor time that a median machine's ranks took to exit.

Coupling added 56 ± 352 ms to a working step outside a job, and 98 ± 114 ms with `together`. Until half of the machines had finished it added 92, 70 and 61 ms, and 75, 79 and 83 ms.

### Against 0.7.0, on the same machines

These machines were quicker than the first table's, so the two tables do not show a gain. 0.7.0 (8ee006c2) took turns with the runs above, without the working steps.
A fourth pair of each kind had no working steps on either side, and 0.7.0 went first. Times are in ms, for a step that only exchanges.

| | 0.7.0, outside a job | Now | 0.7.0, `together` | Now |
| --- | --- | --- | --- | --- |
| **The step, in each run** | 287, 287, 325, 265 | 458, 374, 255, 247 | 244, 300, 300, 218 | 326, 212, 301, 193 |
| Their mean | 291 | **334** | 265 | 258 |
| The largest steal on any machine in the median step, in each run | 89, 106, 128, 83 | 207, 151, 53, 67 | 79, 92, 102, 53 | 129, 60, 140, 64 |
| The tenth of the steps with the least steal | 212 | 204 | 187 | 176 |
| Half of the machines had finished, in each run | 158, 151, 150, 157 | 179, 151, 141, 129 | 126, 126, 126, 113 | 123, 115, 117, 111 |
| The step with a checkpoint, in each run | 511, 482, 391, 505 | **1,914, 745, 666,** 494 | 449, 594, 927, 452 | 503, 480, 456, 477 |
| A put: p50, p99 | 25, 131 | 13, 131 | 18, 83 | 13, 83 |
| A get: p50, p99 | 21, 195 | 16, 218 | 21, 140 | 16, 168 |
| A machine's processor time in the ranks' calls | 30 | 24 | 25 | 18 |
| In its broker | 31 | 25 | 20 | 17 |
| In the tunnel | 34 | 33 | 32 | 32 |
| Its disk's flushes in a step | 29 | 1 | 0 | 0 |

- **Steal decides which run is the quicker.** A step's length follows the largest steal, with a correlation of 0.84 to 0.91. In seven of the eight pairs the run with less steal won.
  The new code lost the first three pairs, which I took for a regression. It won four of the other five.
- **The digests cost little here,** since each machine has a disk to itself that syncs in 0.2 ms. On one host 62 brokers share one disk.
- **Outside a job, the step with a checkpoint was slower in three of four runs,** and so was a get's p99 in both cases. The first of those runs lost 700 ms of that step to steal, and the second 374.
  Four steps cannot tell whether the new code has a part in it.
- A shard moved twice in the first run, away from a slow machine and back. None moved in the other 15, and the coordinator never changed.

### Long puts are not native on these links

Of a rank's 70 puts, 43 or 44 were native on average, and 129 of about 140 gets. The atmosphere's ranks made 67 or 68 native puts. **About three quarters of the ocean's ranks, and two thirds of the ice's, made none.**
Outside a job, the calls of an atmosphere's machine fell from 25 ms of processor time to 16, while those of an ocean's took 38 ms, against 34–39 in 0.7.0.

The code gives the reason, though no trial has confirmed it. `Output.is_usual` is false for a piece of 128 KiB or more while the connection to the far holder still has its `Congestion`.
That is dropped only once the link has delivered 500 MB/s, or if both ends have one address. So loopback never shows it, and a link of these machines' 170 MB/s always does.

### What to speed up next

1. **Make long puts native on slow links.** The ocean's machines have the most to do, and the atmosphere waits for them.
2. **The bytes sent.** With `together` the median machine takes 1.6 times the limit. The tunnel uses 32 ms of its core, about as much as the calls and the broker together. A real network card would take much of that away.
3. **The tail** is a third of the step, and mostly the hosts' doing. Machines with cores of their own are needed to see what lies beneath it.

The scripts needed [small changes](paths/tracing-the-second-table.patch), which apply after the first patch.

## The question on 16 machines

Long puts are now native on slow links, a get after a put has no round trip, and a job's puts are no longer synced. Loopback is never slow, and one host has one disk, so it cannot answer this.

| Question | Machines |
| --- | --- |
| Does Halvard's exchange take at most 0.8 of 0.7.0's time where each machine has its own link, outside a job and inside one? If not, what do the links allow? | 16 |

**The answer is yes in a job, and not shown outside one.** The 16 machines had one core each, and ran 256 model ranks with the archiver and the viewer. The models had a checkpoint every 12 steps. Each run made 48 exchanges
(`benchmarks.scale demo --one-job --exchanges 48 --rounds 3`), in turns with 0.7.0, which went first. Each checked 571 million values, and none was wrong.

| ms, in each run | In a job: 0.7.0 | Now | Outside a job: 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| **The exchange, p50** | 385, 372, 504 | 138, 222, 356 | 186, 157, 399 | 106, 216, 387 |
| **Over 0.7.0's, in each pair** | | **0.36, 0.60, 0.71** | | **0.57, 1.37, 0.97** |
| The ratio of the medians | | 0.58 | | 1.16 |
| The exchange, p99 | 1,900, 1,067, 1,006 | 630, 850, 646 | 374, 319, 1,060 | 357, 680, 989 |
| One rank's exchange, p50 | 209, 210, 224 | 71, 89, 116 | 104, 98, 139 | 58, 57, 128 |
| The median machine's | | | 121, 110, 178 | 67, 67, 172 |
| A step with a checkpoint | 464, 599, 755 | 366, 625, 506 | 313, 315, 715 | 326, 534, 636 |
| Processor time of all ranks' calls | 648, 671, 654 | 330, 329, 387 | 534, 547, 580 | 327, 341, 398 |
| Of all brokers | 1,651, 1,656, 1,662 | 545, 567, 655 | 553, 512, 657 | 391, 472, 613 |

The runs in a job had the first form of [expected reads](reads-that-far-expects.md), and logs of puts without bases. Those outside had the form that was kept.

**The links' roofline.** Bare sockets ran between the two sets. Each machine sent 6.9 MB to another, which is an ocean machine's second copy. The usual machine took 66 ms, and the slowest of each turn 219 ms (p50).
A round trip took 1.3 ms.

- In the first two runs outside a job, the median machine's exchange took 67 ms. So it is at that roofline, and at 0.55 and 0.61 of 0.7.0's.
- An exchange ends with its slowest machine, and there the bare copy alone takes more than 0.7.0's quiet runs did. During these runs the hosts took between 3 and 31% of the time that a machine wanted.
- In the run of 216 ms, one machine was last in 45 of 48 exchanges, and no other's median was over 89 ms. It was one of those that lost about 30%, and it also has the viewer and ice ranks. It was last in 36 of 48 in 0.7.0's third run too.
  Steal was counted only over all six runs, so it is the likely cause of that run, and not a proven one.
- In the third pair about half of the machines were slow, under both releases.

[A longer run](a-thousand-machines.md#the-question-on-16-machines-again) later settled the case outside a job, at 0.63–0.72. What could lower the roofline itself is a shorter second copy, or [sending rows before it](rows-before-their-piece.md).

## The third table: in a job, on one host

Commit 53301f59 ran `benchmarks.whole_job --in-job --accept` three times, in [sitting O](step-figures.md#sitting-o-before-the-default-readers-fixes). That is the full 977 ranks, with no synced put, no work and no checkpoint.
**Its 62 machines are simulated on one host of 32 cores,** with one disk and loopback. The shares are therefore of that host's cores, and the table cannot be compared with the first two.
Figures are means of the three runs. They count the 61 machines that have models' ranks, and a machine has finished when all of those have.

| | Start | Join and planning | Ten steps to warm up | A step | Closing |
| --- | --- | --- | --- | --- | --- |
| From | The benchmark's start | The last call of `join` | The last first frame | The last rank's end of the step before | The last step's end |
| Until | Ranks call `join` | Their first frames | Their tenth step's end | Their last get returns | Their links are closed |
| **It took** | **3.5 s** | **1.54 s** | **693 ms** | **61 ms** | **1.54 s** |
| In each run | 3.6, 3.5, 3.3 | 1.57, 1.55, 1.51 | 673, 734, 673 | 60.7, 62.2, 60.2 | 1.51, 1.46, 1.64 |
| **The limit** | Not counted | Not counted | 320 ms | **32 ms** | Not counted |
| Times the limit | | | 2.2 | 1.9 | |
| Half of the machines had finished | 2.7 s | 1.09 s | 611 ms | −15 ms | 1.40 s |
| 90% had | 3.3 s | 1.22 s | 664 ms | 41 ms | 1.47 s |
| The last had | 3.5 s | 1.54 s | 693 ms | 61 ms | 1.54 s |
| The long tail | 0.15 s | 0.32 s | 30 ms | 20 ms | 0.07 s |
| A put: p50, p99, worst, ms | | | | 13, 73, 237 | |
| A get: p50, p99, worst, ms | | | | 15, 106, 244 | |
| **Shares of the cores' time up to the 90%** | | | | | |
| Computing in processes | 31% | 59% | 54% | 63% | 10% |
| In the kernel, with sends and writes to cached pages | 28% | 18% | 38% | 28% | 17% |
| Interrupts, which deliver loopback's packets | 1% | 1% | 3% | 5% | 1% |
| Waiting for the disk | 1% | 2% | 0% | 0% | 60% |
| Idle | 39% | 21% | 4% | 4% | 13% |
| Steal | 0% | 0% | 0% | 0% | 0% |
| **Why the last was last** | Probably forked last | Not traced | Not traced | It waited for a core or for others | Not traced |

The phases add up to 13.1 s, of which the 96 steps are 5.9 s. The ranks' exits, `down` and removing the folder took another 3.6 s. The brokers' start is 2.0 s of the first phase, and is not in its shares.

**The limit** is [the bare probe's 30 ms](the-step.md) for this job on such a host, and [2.2 ms for the writes](bases.md#the-roofline) to the logs of puts. Neither was measured again.

- **The cores are busy, so each must be given less to do.** A step takes 884 ms of processor time in ranks and 968 ms in brokers. On 32 cores that is 58 of its 61 ms. The brokers write 2.33 bytes for each byte put.
- **A rank mostly waits.** It spends 26% of its time in its put, and 73% in its gets. It runs for 1.5% of the time, queues for a core for 16%, and sleeps for the rest, until holders or partners have had their turns.
- **The tail is no idle time.** The shares are the same over the whole step as up to the 90%. No sum ends a step, so half of the machines have finished it 15 ms before the last has finished the one before.
- **No one machine is the slow one.** The most frequent was last in 13 to 16 of 96 steps. The last rank was the atmosphere's in 125 of 288 steps, the ocean's in 85 and the ice's in 78. The ice has only 7% of the ranks,
  so it is last four times as often as its share. It reads from both other models.
- **Steps vary.** Their p50 was 52, 55 and 55 ms, their p90 91, 92 and 90, and the worst 232, 138 and 136.
- **Closing waits for the disk,** probably since the last steps are synced then.

**What stands in the way** of half of YAC's 57 ms is processor time. That would be 920 ms for a step, half of today's, and is about the probe's own figure. A job's logs cost 15 ms of the step: outside a job it takes 44.
[The entry on bases](bases.md#the-roofline) has two untried ways to save their copies. With the default `lost_reads` the step takes 112 ms, and that case was not traced.

[Throwaway scripts](paths/timing-and-tracing-one-host.patch) noted the time around each call, read each rank's `schedstat`, and sampled `/proc/stat` about every 5 ms. Without them, and under the separate driver, the step took 59 ms.
