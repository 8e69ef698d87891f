# The step's seven misses

## The problem

The step [misses seven of its eight musts](step-figures.md), and only the job of 977 ranks had [a profile](where-the-step-goes.md).
This entry has a profile and a roofline for each. **All seven are still missed.** The attempts were few and short, and none is in the source.

## The method

The profiles are of ef647ad or a few commits before it, one run each. A handler in C sampled Python's stacks by each main thread's processor clock, and `perf` sampled the other threads.
Times under "Measured" are from the quiet sittings E and F.

The host had a load of 50 to 500, which left these runs about 4 cores. So trust the shares, and not the sums.

- **The whole job could not be profiled at full size.** Its steps took 0.5 to 3 s, which is past the usual get's patience of 0.25 s. The general get then took
  45 to 82% of the gets' time. In an eighth of the job it took under 2%, so that is given. It has fewer partners for each broker.
- Ticks go by the clock, so slow steps overstate them. The working models' samples also cover their free steps, which about doubles their ticks.
- `perf` found only 62 to 94% of what the processes' own clocks counted. The cause was not found.

## The profiles

Processor time for a step, in ms, over all processes:

| | An eighth of the job | Recovering together | 29 ranks | `strips` | Critical path | An eighth of the working models |
| --- | --- | --- | --- | --- | --- | --- |
| Puts | 52 | 46 | 116 | 404 | 106 | 71 |
| Gets | 63 | 59 | 40 | 263 | 39 | 48 |
| Of those two: sending | 26 | 23 | 57 | 154 | 50 | 20 |
| Writing pieces | 8 | 8 | 47 | 53 | 35 | 23 |
| Building frames | 13 | 11 | 16 | 72 | 20 | 9 |
| Brokers' main threads | 41 | 39 | 22 | 595 | 34 | 138 |
| Of that, ticks | 4 | 2 | 2 | 158 | 7 | 58 |
| Their other threads | 52 | 38 | 97 | 297 | 47 | 86 |

## The rooflines

| Miss | Measured, ms | The must | Limits |
| --- | --- | --- | --- |
| 977 ranks | 77.6 | 53 | Memory 16; the bare probe 30; today's processor time over 32 cores 65 |
| Recovering together | 62.7 | 44 | The same 16 and 30; its processor time over 32 cores 58 |
| 29 ranks | 31.9 | 29.5 | Memory 16; the probe 20–23 |
| `strips` | 47.4 | 41 | Memory 15, scaled to its 176 MB. The probe was not timed. Without digests and confirmations, sitting C had 37.7 |
| Critical path | 12.8 | 6.0 | Bytes alone, by arithmetic: 2 to 12, by which rank is late |
| Working models' processor time | 3,739 | 1,800 | The whole job back to back uses 2,090, and rest 290 |
| `get(out=)` over a plain get | 1.09 | 1.0 | 1.0, since the same kernel writes the same bytes |

### 977 ranks, and recovering together

Processor time is the limit. With no idle core, the musts would still need a fifth and a quarter less of it. In the eighth, interpreters have 45% of `perf`'s samples,
Linux 33%, and Gridlink's kernels with the hashing 7%. Apart from those that call the sockets or a kernel, no function of Gridlink's has 4% of the ranks' time.
Recovering together saves the digest writers, which is 13 ms of system time, and the put's offer. The gets and the main threads hardly change.
[What to do next](where-the-step-goes.md#what-to-do-next) still stands.

### 29 ranks

Bytes are the limit: interpreters have 15% of the samples, and Linux 47%. The ranks' sums and moves take 30 ms, and `sendfile` spends 9 in looking up pages of 4 kB.
This host gives shared memory no huge pages. In the brokers, folds take 21, copies out of sockets 17, and clearing fresh pages 18.

The clearing looked like an accident: heaps that are trimmed, and then grow again. It mostly is not. Over 192 steps the three heaps grew by 6.0 GB in all, to peaks that add up to 4.8.
So never trimming would save a fifth of it at most, and keep more memory. The rest is first use, which a long run pays once, but which lies inside the benchmark's 96 steps.

### `strips`

Bytes are not the limit, as we had guessed. Gridlink's kernels, the hashing and the copies out of sockets have about a twentieth of `perf`'s samples, which include the benchmark's checks.
Each broker has 23 or 24 partners, and Python handles each one's pulls and cursors. Without their ticks the main threads take 437 ms, against 227 in `blocks`.
The courier also spends about 40 ms in walking its list of orders, which are many and cold.

### The critical path

The ranks' calls take 145 ms in all, and 105 of that is in sending, writing and building. But a step waits only for its straggler, and for what follows each barrier.
A bare probe moved the largest rank's 28.5 MB on one core. These are the medians of 30 in three runs, in ms of processor time:

| Copy to shared memory | `sendfile` | Receiving it, meanwhile | Filling as many bytes |
| --- | --- | --- | --- |
| 2.7, 2.8, 3.4 | 4.7, 4.7, 3.7 | 7.7, 7.6, 6.4 | 1.0, 1.1, 1.1 |

A put cannot return before far has its bytes. So when that rank is late, the copy, the receiving and its frames of 35 MB add about 12 ms, which is twice the must.
When one of the atmosphere's is late, bytes add only 2, so they do not explain the median step. The rest is probably its five calls in a row, each with a round trip and a barrier:
in `small`, two calls take 3.7 ms, so five would take 9. That is an estimate. No timeline was taken.

### Working models

The must is below what a like job uses back to back, so nothing that only working models pay can meet it. The eighth used 425 ms by its own count, against 270 back to back.
Writing pieces takes three times as long, which was [traced earlier](the-step.md#working-models) to fresh memory. Ticks are the main threads' largest part. Their dearest items, the look at free memory and
the search for a near checkpoint, have a seventh of them each.

### `get(out=)`

A plain get copies nothing, so `out=` has nothing to save. The benchmark then looks at all 20 fields. A plain frame has those ready, but with `out=` each must be made:
110 calls and 3,130 bytecodes, against 69 and 1,920. Keeping them [was tried](the-usual-get.md#straight-into-out), and kept the model's arrays alive.

Here the kinds took turns within a run, at an eighth of `blocks`. Each cell is a run's median of all gets' processor time, in ms. No value was wrong.

| | Three runs |
| --- | --- |
| Plain | 39.2, 38.4, 41.4 |
| Plain, and the model copies each field | 44.6, 43.9, 47.5 |
| `out=`, and the frame is not looked at | 42.7, 41.7, 42.5 |
| `out=`, and it is | 56.9, 55.1, 59.6 |

So `out=` beats copying only for a model that leaves the frame alone.

## What was tried

| Change | Alone | Verdict |
| --- | --- | --- |
| [The views of `out` are made in one loop](paths/views-in-one-loop.patch) | Those gets' 55.4, 57.9 and 53.6 ms became 53.5, 56.1 and 52.2 | Worth applying. It waits, since a known bug that gives a wrong answer comes before speed |
| A masked array's attributes are copied, not merged | They became 54.7, 57.2 and 52.5. With both changes, 54.0, 55.8 and 51.5 | Likewise, in the same patch. Together they save about 1% of an exchange's processor time, and its wall time was not measured |
| Those views share the pool's masks | 56.9, 55.1 and 59.6 became 51.7, 50.7 and 53.9 | Only a bound: one mask would go with two arrays' values |
| [The courier walks its orders only after a ring](paths/orders-only-at-a-ring.patch) | In one pair of `strips`, finding and preparing due orders took 21.7 ms for 30.0. The brokers took 893 for 908, which is within the noise | No. Nine tests also step the courier with no ring |

Not tried: a list of orders for each outlet, which would end the walk and save about 3% of the processor time of `strips`. C had two lines left.
