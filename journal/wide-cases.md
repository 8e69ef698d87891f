# The cases beside the usual one

All was measured in turns, pinned to 8 cores of a 32-core AMD EPYC whose load was 20 to 160. So wall
times wander by a third, and processor times by a tenth. "Large pieces" is `python -m
benchmarks.exchange --ocean-ranks 3 --atmosphere-ranks 4 --ocean-grid 720x360 --atmosphere-grid
180x90`. "A quarter" is the same with 96 and 128 ranks.

## TLS

Once brokers read on several threads, TLS took 2.5 times as long with large pieces as in 0.3.0.
Python's `ssl` gives up the GIL for each 16 kB record, as [an earlier try](tls.md) had found.

| Choice | Why, or why not |
| --- | --- |
| Kernel TLS | It may be absent |
| Keys from `ssl`, and records by AES-GCM calls | The record layer would be ours |
| A C loop on the library of Python's `ssl` | A Python with OpenSSL built in may hide its symbols. OpenSSL 3.0 gave 2.1 GB/s here |
| **A C loop on the OpenSSL in `cryptography`** | It is already a dependency, and gave 6.1 GB/s with AES for wide vectors |

The price is that `cryptography` does not promise its bindings to anyone but pyOpenSSL. Going through
pyOpenSSL would be public, but is again one call for each record. So we do as pyOpenSSL does, and allow
only the major releases that were tried: `make tls` passes with each from 42 to 51. A rank's private memory grows by 1.3 MB on import,
against 1.2 MB for `ssl`. The loop and the library came together, and were not measured apart.

| Two runs each, in ms a step | Plain | TLS before | TLS now |
| --- | --- | --- | --- |
| Large pieces, p50 | 17, 16 | 127, 100 | 27, 27 |
| Its brokers' processor time | 29, 26 | 165, 127 | 42, 38 |
| `small`, p50 | 18, 12 | 55, 48 | 22, 21 |
| A quarter, all processor time | 381, 362 | 511, 529 | 494, 473 |
| Its first join to first frame, in s | 1.2, 1.4 | 3.5, 3.7 | 2.5, 2.1 |

**The roofline.** The ocean's large pieces are 41.5 MB a step. Encrypting and decrypting them at
6.1 GB/s takes 14 ms of processor time, and adds 2.3 to 4.5 ms to the step on three connections. TLS
adds about 33 ms and 10 ms. In a profile of `small`, `memmove` and `memset` take more than the
cipher: OpenSSL's memory buffers cost two copies each way, and the bindings offer no other kind that
keeps it from the socket. Strides of 64 kB in place of 128 changed nothing beyond the noise.

## `out=`

Checking and wrapping the caller's arrays cost more than filling them. The frame over them is now
kept, and used again if the same arrays come and its fingerprint is unchanged. With 20 fields of 1,200
cells and cold caches, a frame takes 132 µs, where it took 242. A plain one takes 98, so `out=` is
still slower: its arrays must be vouched for before the wait, and the frame is found again after it.
Up to three sets of the caller's arrays stay referred to. Those in an `mmap` do not, since it could
then not be closed.

C and Fortran used to copy fields under 64 kB out of a plain frame, and now have all filled in place.
`benchmarks.bindings` gives 0.95 and 0.97 of Python's time with thin pieces, and 1.08 and 1.09 with fat
ones. Runs before the change were too noisy to give its gain.

## The kernels

Samples of a millisecond in 40 steps with large pieces:

| Case | Change | Before | After | Kept |
| --- | --- | --- | --- | --- |
| `invalid` | NaN goes into the copy of the sources, so the frame is written once, past the cache | 662, 526 | 439, 397 | Yes |
| `invalid` | Prefetch the frame's lines | 662, 526 | 539, 609 | No |
| `icosahedral` | Likewise | 1,316, 1,325 | 1,128, 1,380 | No |
| `icosahedral` | Order each 128 sums by their length, for the branch predictor | 1,219, 1,681 | 1,409, 1,618 | No |
| `tripolar` | Likewise | 948 | 783, and all else fell alike | No |

`tripolar` took as long as the usual case, and `icosahedral` 1.4 times as long. Its sums load four
planes one value at a time. Interleaving the sources by row would make that one load, and was not tried.

**`many-fields` and `levels`** seemed to lose time to page faults. They do not: faults end within the
first steps, and a short run only spreads those over its mean. At a quarter, all processor time was 970
ms a step against 1,010 in 0.3.0, and p50 197 ms against 199. The system time is `recv` and `sendfile`,
on 415 MB a step. Nothing was changed.

Bare sockets with two copies (`benchmarks.floor many-fields`) took 111 ms in the minute in which Gridlink
took 116 and 0.3.0 took 137. So the case is at its roofline, which is bytes. Of 920 ms of processor time a
step, the kernels took 160 and copying and hashing 155. What grows with the number of fields is the
difference from `levels`: 15 ms for the frames' fingerprints and 40 for looking up names.

## Every case at a quarter

`python -m benchmarks.wide --quarter`, as processor time for a step in ms, since wall times then varied
threefold. Two runs, 45 minutes apart.

| `blocks` | `--out` | `--tls` | `dense` | `invalid` | `tripolar` | `icosahedral` | `lagging` | `disk` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 315, 322 | 319, 304 | 337, 310 | 368, 339 | 298, 316 | 285, 291 | 332, 298 | 213, 141 | 441, 465 |

So the grids, the layout and invalid cells needed nothing. A lagging get costs twice a usual one. No put
carries its cursor, so each sends its own, and the next get waits for the answer. The protocol demands that.

## A synced put

Runs of a few seconds each differed by a third. So each variant got a run of its own, and they took turns
*put by put*, with a millisecond's sleep before each. Two copies of one variant then agreed to 0.1%. The
sleep makes every cache cold, as a model does.

**The roofline.** Two processes each write 20 kB and sync, at once. Medians, in ms:

| | Through the cache | Past it |
| --- | --- | --- |
| An append | 1.10 | 0.89 |
| After `fallocate` | | 0.75 |
| Over zeros, as the log does | 0.73 | 0.67 |
| The same with `O_DSYNC` | 0.74 | 0.68 |

In later turns the disk alone took 0.49 ms and a put in memory 0.58, so the roofline was 1.1. A synced put
took 2.32 before the changes that were kept, and 2.28 after. **It is still twice its roofline.**

| Change | Median, alone | Kept |
| --- | --- | --- |
| `O_DSYNC` for a short record, in place of a second call | 2 to 3% less | Yes. A disk with forced unit access should gain more; this one has none |
| The log's greatest length is worked out at the snapshot | 1% less | Yes |
| Threads on a bare queue, in place of `ThreadPoolExecutor` | 2 to 4% less | No: 40 lines of our own for what a library does |
| Logs of 8 MB in place of 1 | 1% less, and the mean 3%. With a journal, 6% and 9% | No: every shard's disk would grow by 14 MB |
| A new log takes over an old one's file | None, with or without a journal | No |
| The broker's own thread writes | 14% less | No: see below |

A trace shows where the other 1.2 ms go, and no part is large. The near holder hears of the put 0.35 ms after
the far one. Each then takes 0.25 to lay out its record, 0.25 until its thread is in the system call, 0.1 to
see that the file is still in its place, and 0.2 to answer. Most of it is cold Python, and waking.

Writing on the broker's own thread was the largest gain, and is the wrong trade on a real disk. A slow flush
would stop the heartbeats, and a broker's two shards would sync one after the other. Linux's asynchronous
writes can block on the journal too, and were not built. Nor was a near holder that begins at the rank's word
rather than the far holder's, which could save the 0.35 ms but needs new rules.

At a quarter, `disk` is bound by the one virtual disk that 28 holders share: a write waits 12 ms.

## `wait=False`

`benchmarks.bindings` now changes between the two kinds of put within one run, which makes their ratio steady
to 1%. With thin pieces in lock step, nothing can overlap, and a step with a receipt took 1.05 of a plain one.

| Change | Ratio | Kept |
| --- | --- | --- |
| Look for the answer before arming the progress thread | 1.05 | No |
| Never arm it, to find its cost | 1.01 to 1.03 | No: the put would then wait for the model's next call |
| The put is finished when it is answered, while the get waits anyway | 1.014 | Yes |

C and Fortran give 1.01 to 1.03, since the receipt is one more call into Python. **So it is still not quite
free** where there is nothing to overlap.

Run side by side on the same cores, so that all suffer alike, a thin step takes 1.07 of Python's time in C and
1.09 in Fortran. That is 85 and 105 µs of a rank's processor time, for `out=` and for describing 40 arrays.
Taken in turns on a busy host, the same ratios ranged from 1.01 to 1.27.

## Merges

`benchmarks.combining` at a quarter, three runs each in turns: the merge over its three parts.

| | Exchange | Ranks' processor time | The same with `--invalid` |
| --- | --- | --- | --- |
| numpy on stacks of fields | 1.29 | 1.43 | 1.56 and 1.90 |
| The regridding kernel, on parts that are written into blocks | 1.19 | 1.29 | 1.56 and 1.86 |

On a rank with 127 cells the merge itself went from 136 µs to 66, and with 2,700 from 441 to 339. The latter
is the reading of 1.3 MB of parts from memory, which a model that merged them itself would pay too. Fractions
that change at each step gain nothing, since the operator must then be made and compiled each time.
