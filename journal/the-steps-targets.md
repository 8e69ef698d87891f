# Each target of the step, and what was tried for it

The step of 0.8.0 had targets against YAC and against 0.7.0. This entry lists them all, and points to the profile, the roofline and the attempts for each that is missed.
It also has the cases beside the whole job. [The step's figures](step-figures.md) has every run of the whole job, and any later figure for it.

## The targets

| Measure | Must | Result | Verdict |
| --- | --- | --- | --- |
| `together`, over YAC | 0.7 | 0.81 | **Missed** |
| The same with 128 ranks to a broker | 0.85 | 0.96 | **Missed** |
| `together --scale cores`, over YAC | 1.0 | 1.09 | **Missed** |
| In a job with `"accept"`, over YAC | 1.0 | 1.07 | **Missed** |
| The same with 128 ranks to a broker | 1.1 | 1.33 | **Missed** |
| Packets forced, over 0.7.0 | 0.55 | 0.82 | **Missed** |
| Processor time with working models, over 0.7.0's 10 s | 0.35 | 0.47, 0.51 | **Missed** |
| The demo's overhead | 5% | 3.0 ± 4.5%, and 9.8 ± 6.6% | **Not shown,** and missed in the longer run |
| Lagged with `wait=False`, over 0.7.0 | 0.9 | 0.81, with ranges that overlap | **Not shown** |
| C over Python; Fortran over Python | 1.1 | 1.07; 1.02 | Met with thin pieces |
| The critical path's p50 and p99 | No worse | 1.01 and 1.01 | A tie |
| The wide cases, and `small` with TLS | No worse | 0.35 to 0.86 | Met |
| Merges | No worse | 1.01 in the quiet pair | A tie, [after a fix](native-calls.md#the-parts-of-a-merge) |
| A killed broker's stall | No worse | 0.37 s against 0.35 in the quiet pair | A tie |
| A frozen broker's stall | No worse | 1.7 s against 1.5 | **Worse,** by about one tick of a rank |
| The last get, while ranks close | Mended | 0.14 s, as any other get | Met with `together`. [Default readers wait longer](#the-end-of-a-run) |

## The misses

| Measure | Profile | Roofline | Attempts, and what each gave |
| --- | --- | --- | --- |
| `together` | [The cores are full, and the brokers' Python is 19%](reads-that-far-expects.md#where-the-step-goes-now) | [The bare probe's 30 ms](step-figures.md#the-roofline-and-the-baseline-d), against 45 | [Native calls](native-calls.md#what-it-gains), 64 to 53 ms. [Standing orders, batches and quiet puts](the-flow-of-a-shard.md#what-each-gains), 2 to 5% each. [Expected reads](reads-that-far-expects.md#what-it-gains), 5%. [Six more trials](reads-that-far-expects.md#trials-that-were-not-kept), 2% at most |
| 128 ranks to a broker | [A third of the cores idle](reads-that-far-expects.md#where-the-step-goes-now). [The brokers' threads](the-flow-of-a-shard.md#what-is-left) | The same | [Large bundles in the courier, and standing orders](the-flow-of-a-shard.md#what-each-gains), 75 to 63. A crew of threads, nothing. [More line threads, and more shards](the-flow-of-a-shard.md#trials-that-failed), nothing |
| `--scale cores` | [The chain of one ocean rank, with 14 MB](reads-that-far-expects.md#where-the-step-goes-now) | The probe's 21 ms, against 31 | Native calls that also send packets, and [expected reads](reads-that-far-expects.md#what-it-gains): nothing. [Packets before the commit](native-calls.md#what-failed), 4% of the critical path. [Bundles](packets-on-large-nodes.md#packets-or-bundles), 43 for 35 |
| In a job | [The copies, and waits for credit](what-a-job-adds.md#the-profile) | [32 ms](what-a-job-adds.md#the-roofline) | [Logs of puts](rings.md#figures-of-the-first-form), 394 to 163. [Bases](bases.md#what-each-change-gained), to 59. [Eight more trials](what-a-job-adds.md#the-attempts-each-alone), of which two gained a tenth and were not kept |
| Packets forced | [Ranks waited for the folds](packets-on-large-nodes.md#the-cause) | [45 to 51 ms with no idle core](packets-on-large-nodes.md#the-result), or half of 0.7.0's | [A longer patience](native-calls.md#gets-that-gave-up-on-their-packets), 411 to 115. Sixteen folding threads, 103 to 73. [Waiting for credit in C](puts-in-flight.md), not timed alone |
| Lagged | [The caller sent its piece, 3 ms of 10](puts-in-flight.md#keeping-a-long-piece-back) | 3 ms, for one copy of each put and each frame with no coupler | [A thread in C](native-calls.md#what-failed), 10.1 to 8.9, but the whole job slowed. [Puts in flight, and long pieces kept back](puts-in-flight.md), 7.3 to 5.9 |

Two changes are left that could meet most of these, and neither was built. One keeps a shard's pieces and cursors in tables that C owns. The other sends each field as soon as it is written.

## The wide cases

96cea93c and 0.7.0 took turns on 32 cores, three times. The models had no checkpoints, so each get waited for a disk. Times are in ms. No value was wrong.
The host held 0.7.0's first turn back for 44 s, and no other for more than 6 s.

| Case | p50 | 0.7.0's | The longest | 0.7.0's | Processor time, median | 0.7.0's |
| --- | --- | --- | --- | --- | --- | --- |
| `strips` | 39.5, 41.5, 39.4 | 67.8, 57.9, 65.2 | 85, 75, 78 | 76, 74, 79 | 1250 | 1933 |
| `blocks --tls` | 57.3, 55.4, 53.5 | 96.3, 83.7, 89.9 | 65, 62, 59 | 112, 112, 105 | 1642 | 2654 |
| `invalid` | 42.4, 40.2, 38.5 | 74.5, 61.4, 67.5 | 76, 81, 76 | 86, 76, 86 | 1268 | 2077 |
| `dense` | 45.4, 45.8, 45.1 | 83.6, 74.0, 80.0 | 89, 83, 71 | 97, 91, 105 | 1370 | 2338 |
| `small --tls` | 9.7, 9.1, 8.8 | 10.9, 9.8, 10.6 | 15, 12, 13 | 14, 15, 15 | 124 | 159 |
| At a quarter: `no-wait` | 33.3, 35.3, 33.2 | 83.8, 74.9, 77.5 | 95, 106, 76 | 108, 101, 92 | 267 | 542 |
| `out` | 31.0, 29.6, 27.9 | 76.3, 67.2, 74.1 | 88, 66, 61 | 98, 77, 93 | 246 | 539 |
| `tripolar` | 33.3, 36.1, 35.2 | 82.0, 73.3, 74.9 | 67, 75, 92 | 142, 95, 98 | 272 | 538 |
| `icosahedral` | 30.5, 27.9, 28.3 | 80.5, 68.1, 80.3 | 79, 82, 78 | 138, 81, 94 | 247 | 579 |
| `many-fields` | 133, 118, 125 | 157, 155, 158 | 173, 173, 208 | 211, 232, 192 | 984 | 1168 |
| `levels` | 133, 110, 115 | 163, 156, 162 | 169, 210, 165 | 197, 212, 197 | 938 | 1171 |
| `lagging` | 17.9, 17.0, 17.6 | 29.1, 28.0, 27.3 | 44, 18, 24 | 34, 33, 34 | 154 | 284 |

The quarter's cases ran four at a time, each on 8 cores. The longest exchanges gained much less than the medians. Gathering's [waits in vain](the-default-reader.md), of 40 ms each, would explain that.

I had expected TLS, `strips` or changing masks to be left behind. None was. A merge was: it took 2.2 to 2.5 times as long as its parts, where 0.7.0's took 1.1 to 1.2.
`between` is still Python's. It was quicker than in 0.7.0, 11 to 16 ms against 14 to 18, but took the ranks a sixth more processor time.

## C, Fortran and OASIS

With thin pieces, five rounds on a quiet host gave Python 3.83 ms (3.29 to 4.09), C 1.07 of that and Fortran 1.02. Those models wait for a disk in each get, which hides some of the bindings' cost.
The fat case ran only on a busy host, where three rounds gave 1.08 and 1.02. The thin case gave 1.40 and 1.21 there.

Two OASIS models of 12 ranks, with one group of fields, took 7.0 ms (7.0 to 7.2), and 7.8 (6.9 to 8.3) in 0.7.0. The figure for ten entries was not kept.

## Failover

Two sittings ran `benchmarks.failover --gap 4 --step-seconds 0.7` in turns. Each cell has the stall at the first loss and at the second, in s.

| | This release | 0.7.0 |
| --- | --- | --- |
| Killed, at 96cea93c | 0.35/**1.13**, 0.30/**1.10**, 0.33/**1.15** | 0.36/0.28, 0.37/0.20, 0.31/0.32 |
| Frozen, at 96cea93c | 1.62/1.66, 1.45/1.66, 1.69/1.58 | 1.45/1.37, 1.51/1.38, 1.63/1.47 |
| Killed, at 9313d32c, with six more steps | 0.58/0.31, 0.49/0.29, 0.37/0.25 | 0.31/0.23, 0.40/0.23, 0.35/0.24 |
| Those last steps | **1.59, 1.20, 0.89** | 0.12, 0.10, 0.20 |
| Seconds for which the host held those turns back | 285, 94, 9 | 4, 43, 2 |

The frozen broker's extra 0.1 to 0.2 s was not looked into. A native call sleeps for 0.25 s before Python's first tick, which is the likely cause.

### The end of a run

The second loss seemed to stall for 1.1 s in every run, so I looked for a timer of one second. There was none. The stall came from the end of the run, which that loss's steps included.
The models have no global sum there, so some ranks were three steps ahead, and closed. A close now [waits until its steps are on two disks](nothing-final-on-unsynced-puts.md). At a seventh of the size,
the brokers wrote 170 MB in the last step, and 1 MB in each other. Meanwhile each get of the other ranks waited for its own small write, on the same disk.

The benchmark now times the last steps apart. [Cutting the long writes up](the-default-reader.md#what-each-change-gained-alone) came later. One run with it gave 0.88 s, on a disturbed host, so **this stall is still worse than 0.7.0's.** That run's two losses took 0.43 and 0.84 s.

With `together` no close and no get waits for a disk. The whole job's longest last get, with 128 ranks to a broker, took 0.14 s in each of three runs, and 0.14, 1.34 and 0.15 s in 0.7.0.
On a disturbed host it took 0.21 and 0.95 s, against 0.96 and 1.04. A profile of the brokers while ranks close is flat.

## Working models

`benchmarks.working --in-job --step-seconds 2` has run twice, each time with no 0.7.0 beside it. Neither host was quiet, and there was no time for a third.

| | 53301f59, 48 steps | d238d7b2, 96 steps |
| --- | --- | --- |
| Seconds for which the host kept the cores waiting; their share | 214; 3% | 1,193; 7% |
| Overhead, with its 95% interval | 3.0 ± 4.5% | 9.8 ± 6.6% |
| At the p99 | 23% | 54% |
| The null control; the control with 2% more work | −0.4 ± 3.6%; −0.2 ± 4.6% | 2.0 ± 2.9%; 2.3 ± 2.2% |
| Processor time for a step, in ranks; in brokers, ms | 1,349; 3,329 | 1,459; 3,640 |
| Of all that, in a step with no coupling too | | 1,657 |

The longer run has a checkpoint in its middle, whose aftermath the shorter one lacked. A step ends with its slowest rank, so the host's pauses widen the interval, and may raise the mean.

**The roofline.** The cores are full, so overhead is at least the processor time that coupling adds to a free step. That is 3.5 s of 32 × 2.1, or 5.2%. So the must of 5% needs less processor time as well as a quiet host.
The same exchange takes 1.85 s back to back, with warmer caches and no checkpoint, and the bare probe about 1 s. With the 1.7 s at rest, the first of those is just the must of 3.5 s.

**The profile.** A third of the processor time is spent at rest. A tenth of the job ran on a busy host, where steps took 8 s, so this is mostly a profile of rest.
A broker used 9 ms in each second, of which its main thread had 6.4 ms in 25 turns. A rank's thread used 0.1 ms.

| Of 300 samples of the brokers' Python | Share |
| --- | --- |
| Ticks | 30% |
| (of that, asking a thread for the disk's free space) | (11%) |
| Reading and handling messages | 20% |
| Sending | 13% |
| Reading files back, to find rot | 7% |


**The attempts.** The logs of puts and the native calls halved the processor time, from 10 s. [Three more trials](paths/three-trials-of-a-resting-broker.patch) went after the timers.
They ran side by side on a busy host, at 7% of the size, with models that sleep. Each cell is the brokers' processor time for a 2 s step, in ms. No value was wrong.

| Trial | Three rounds | Over the same round's plain run | Why it is not kept |
| --- | --- | --- | --- |
| None | 299, 276, 310 | | |
| Ticks come in threes, even just after a message | 282, 276, 310 | 0.94, 1.00, 1.00 | No gain, and waits would be named later |
| Free disk and memory are read every 10 s, not every second | 293, 267, 316 | 0.98, 0.97, 1.02 | No gain |
| No file is read back during the run | 279, 262, 292 | 0.93, 0.95, 0.94 | 6%, but rot would be found later |

So my guess that one timer was to blame was wrong. The must needs 31% less, and these trials together could give about a tenth of the brokers' share.
What is left is the brokers' Python for each put and each turn, which runs with cold caches after every 2 s of work.
