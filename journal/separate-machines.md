# The new step on separate machines

On the one-core machines of [docs/scale.md](../docs/scale.md), the new step's usual exchange was 13–20% slower than 0.3.0's in one run
(355 against 296 ms), and its overhead on a 0.2 s step 93% against 69%. Below, A and B are two groups of 60 machines, with Halvard. Builds ran in
turns, for 48 or 60 exchanges and as many steps of 0.2 s. Speeds drift by 20%, so one run's overhead is good to about 10 points.

## The cause: whole pieces were dropped

Each rank noted when its put and its gets ended, and each machine its traffic and idle time every 10 ms. One step, in ms:

| | Ocean machine 20 | Its far holder, an atmosphere machine |
| --- | --- | --- |
| 0–27 | 16 ranks write their pieces and send them | 16 ranks put, and are answered by 32 |
| Until 95 | No idle time. 6.4 MB leave, and 15 puts return | 7.3 MB come in. All gets return by 100 |
| 95–320 | Idle | Idle |
| 329 | The last piece is sent again, and its put returns | Neighbours that need it end at 353 |

Exchanges fell into two heaps, near 150 and 350 ms, in 0.3.0 too. The median only showed which heap was larger that minute.
`ss` counted up to 25 retransmissions on a rank's connection, most of them needed, and round trips of 30 ms against a least of 1.
A packet here has 60 kB, and TCP begins with ten. So all 16 pieces leave at once, and overflow the tunnel's queue to that one peer. The last
piece is lost whole, so nothing prompts its repair until TCP's timer does. Any network with large packets and short queues can do this.

These were not the cause. Far holders of heavy machines are light senders. Bundles wait for pieces, but do not queue behind them.
`SO_RCVLOWAT` showed neither harm nor gain, in three earlier runs on 16 machines.

## What was tried

First, settings took turns within one run on A, for 22 exchanges each:

| | Median, ms | Worst | A middling ocean machine's last put |
| --- | --- | --- | --- |
| As it was | 265 | 346 | 66 |
| TCP's least timeout at 20 ms; at 8 ms | 256; 260 | 479; 538 | 65; 65 |
| No `sendfile` | 234 | 291 | 58 |
| A send buffer of 128 KiB | 178 | 277 | 70 |

Then whole runs. Each cell has the usual exchange's p50 and p99 in ms, and the overhead on 0.2 s:

| | A | B | Dense, on A |
| --- | --- | --- | --- |
| 0.3.0 | 195, 448, 53%; 193, 397, 71% | 215, 388, 52%; 278, 546, 48% | 365, 456, 89% |
| The new step, as it was | 217, 442, 64% | 258, 492, 50% | |
| No `sendfile` | 245, 633, 74% | 237, 328, 61% | |
| **That and a 192 KiB buffer, where pieces queue** | 159, 292, 66%; 143, 215 | 142, 264, 69%; 148, 282, 56%; 123, 253, 52% | 186, 370, 99% |
| Far copies spread, no `sendfile` | 179, 314, 56% | 150, 209, 58% | |
| Far copy at a consumer, no `sendfile` | 177, 431, 53% | 218, 458, 56% | |
| Every long piece coded | 146, 274, 56% | 134, 231, 73% | |
| The bold row, and spread | | | 285, 400, 142% |
| The bold row, and coded where pieces queue | 155, 241, 68% | 138, 272, 60% | 194, 374, 99% |

**Kept: the small buffer** (`client/net/congestion.py`). It takes 27–52% off the exchange, and does nothing measurable for the overhead,
perhaps since working ranks put one after another. Spreading and coding had gained for the same reason, by keeping the queue from overflowing.
With checkpoints counted, p50 is 0.45–0.77 of 0.3.0's and p99 0.37–0.63. Dense has 0.51 and 0.36.

The large demo has 10 ranks a machine, which seldom overflow the queue. In two rounds on 56 machines its usual exchange took 104 and 97 ms
as it was, 105 and 108 with the small buffer, 106 and 83 coded too, and 122 and 124 in 0.3.0. Their p99s were 325 and 300, 264 and 170, 148 and 240,
and 516 and 332. On 60 machines, one coded run took 99 ms, and 0.3.0 only 82.

A rank narrows its buffer when its round trip passes 5 ms and four times its least. At first that also fired for 16% of the puts between
namespaces of one overloaded host, because a late broker delays its acknowledgements. So a link that has once delivered 500 MB/s is left
alone: then none of 1,700 did. The tunnels showed 211 MB/s at most.

**[Spreading the far copies](paths/spread-far-copies.patch)** gives a machine a shard for each 1.7 MB of a step, up to four. It is no quicker than the
small buffer, costs brokers a fifth more, and makes four times as many pairs of machines fatal to lose. Dense is half as slow again, for its
bundles multiply. Bundles for each pair of machines were not built: they would only win that back, and the sender's core is the limit either way.

**[The far copy at a consumer](paths/far-copy-at-a-consumer.patch)** moves each far holder to a machine that reads the shard, which then packs
its own bundles. It saved no processor time that shows, and took 53 moves at the start. Rows are a sixteenth of an ocean piece, and only one
consumer's are spared.

**[Coding](paths/code-pieces.patch)** is Blosc's shuffle and LZ4. A first form, switched every 12 steps in one run on B, shortened a working step from
435 ± 7 to 400 ± 6 ms. The finished form did not repeat that on A (506 ± 7 without, 516 ± 12 with), and cost brokers 12–25% more. That difference
is not explained. The demo's fields flatter it too: they shrink 1.51 times, and 20 surface fields of Veros 1.26, so real ones save 60% as many bytes.
That does not earn a dependency.

## The roofline on 60

An ocean machine sends up to 7.4 MB a step, and its core is never idle until the last put returns. The same core runs the ranks (25 ms), the broker
(20–25 ms in a whole step) and the tunnel, at about 90 MB/s all told. So 80 ms is the floor on a middling machine, and the bare probe takes
77. The exchange waits for the slowest of 24, which in a usual step ends its puts at 100–130 ms (the probe: 167, or 77 with four holders), and
the last bundle takes 20–30 more. We measure 123–159. What is left is the first copy of the bytes.

A working step grows by the busiest machine's processor time: 25 ms in ranks, 25 in the broker, and by the probe 30–60 in the tunnel. Checkpoints add
15–25 ms a step, and the last bundle 25. That is 120–160 ms on 270, or 45–60%. The probe has 61% with copies placed as ours, and 45% spread, without
checkpoints, archiver or viewer. So 0.7 of 0.3.0's, about 40%, is below what two copies cost on these machines.

On a 2 s step those 120–160 ms are 5–7%. Thirty-six such steps on A gave 8.6% against 0.3.0's −1.7%, whose free steps were 9% longer:
the drift is larger than the figure. Ranks and brokers used 5.1 s of processor time for a step, against 5.7.

Whole machines use 0.78–0.88 of 0.3.0's processor time in an exchange, checks and barriers included. Brokers use 0.6–0.75, and
ranks 1.05–1.1, since they now make the rows.

Not tried: the ice's bundles are needed only in the next step, yet go at once, and bring each ocean machine 1 MB while it is busiest. 0.3.0 sent
them later. Holding them back might shorten the exchange by 5–10%, but not the step.

## The first runs on 1,000

The usual exchange took 432 and 610 ms (p50, p99), against 252 and 344 on 60 other machines. The overhead was 8.1% of a 2.9 s step.

The benchmark compared clocks again after the first frames, when its gatherer shared a core with the viewer and ten ranks. That took over
a minute, and 162 machines got offsets of 0.06 to 4 s. Their ranks began each exchange early and counted the offset, so the raw p50 was 4.2 s.
Those figures leave them out. The overhead uses each rank's own clock. Clocks are now compared once, before the ranks start.

The lost minute cost the second job. In the next run the machine was destroyed only after the last step, so it timed nothing.
Neither 0.3.0 nor a dense schedule was run at that size.

Eleven shards began a new epoch on the same holders, in two bursts, because "a holder cannot go on". No broker logged why. A guess is that
the tunnels held packets for longer than `TCP_USER_TIMEOUT`. None of 26 billion values was wrong.

## The second runs on 1,000, beside 0.3.0

Commit 02a874a ran the large demo, then 0.3.0 did on the same machines, then 02a874a lost a machine. The machines were held for 33 minutes.
The rows marked † are from the earlier builds on 60 machines, above. Processor times are coupling's, for one step, in all ranks and brokers.

| Measure | Must; aim | Result | 0.3.0 | |
| --- | --- | --- | --- | --- |
| † Halvard's exchange, p50 and p99, checkpoints counted | 0.5; 0.3 of 0.3.0's | Blocks 0.45–0.77 and 0.37–0.63. Dense 0.51 and 0.36 | 1 | Missed |
| † Its overhead on 2 s | half; 2.5% | 8.6%, with 5.1 s of processor time | −1.7%, 5.7 s | Missed |
| † On 0.2 s | 0.7; half | 52–69%, 2.7 s. Dense 99%, 3.9 s | 48–71%, 3.0–3.3 s. Dense 89%, 4.6 s | Missed |
| † Processor time of whole machines | 0.7; half | 0.78–0.88 | 1 | Missed |
| The same at 1,000, in ranks and brokers only | | Working 67 s (0.66). Exchanging 37 s (0.80) | 102 s; 47 s | |
| An idle broker; a seed with its etcd | 1%, 5%; 0.3%, 2% | 0.37%, at most 0.9; 1.7–3.5% | 4%; 27%, measured earlier | Met |
| Overhead at 1,000, over the 35 steps that both finished | half; 2% | 9.3% of 3.20 s, 67 s | 8.8% of 4.26 s, 102 s | Missed |
| A checkpoint's step, in usual exchanges | 1.5; 1.1 | 1.65: 793 and 442 ms on 373 | 2.68: 1,043 and 978 on 377 | Missed |
| Growth of the exchange's p99, from 60 | 2; 1.5 | 629 ms at 1,000. Earlier builds had 170–344 on 56 or 60, so 1.8–3.7 | 1,030 ms; 332–516 | Not measured on one build |
| † A far holder at a twentieth of its bandwidth | 3 s; 1 s | Named after 1.0 s, and its copy moved at once | 12 s, never named | Met |
| A destroyed machine: the longest put | 2 s; 1 s | 1.41 s | Not run | Met |
| All step again, less start-up and replay | 15 s; 5 s | 8.6 s: 23.6, less 9.1 and 5.9 | 43 s in all, on 300, earlier | Met |
| First frames, new, from the last `join` | 20 s; 10 s | 9.7 s, and 7.7 in the run with the loss | 5.0 s | Met |
| The same from the last rank's start | | 21.9 s and 15.4 | 13.6 s | Missed once |
| From the stored plan, from the last `join` | 10 s; 5 s | 1.1 s | Not run | Met |
| The same from the last rank's start | | 14.1 s | | Missed |
| Dense at 1,000 | runs; 5% | No first frames in two minutes, on 995 | Not run | Missed |

The overheads cannot rank the two. In each 12 steps ours was 3.4, 7.5 and 18.4%, and 0.3.0's −0.8, 4.6 and 25.5% (its last 11). A coupled step took
3.50 s against 4.63, but 0.3.0's free steps were a third longer too, for no known reason. Its first frames came sooner than in either of our runs.

None of 23.9 billion values was wrong. Without a fault no shard moved and no epoch ended, by all brokers' logs of both runs, until they were stopped. The loss
moved two shards, and the spare's arrival two. 0.3.0 moved shards 26 times with no fault, mostly because "a holder cannot go on".

### The roofline at 1,000

**The exchange** is its tail. An ocean machine's last put returns after 40 ms on the middling one, 80 at the 90th percentile, 290 at the 99th, and 350 on
the slowest of 400. 0.3.0's slowest put takes the same. The gap is about TCP's least timeout, so a lost piece is the guess, but retransmissions were not counted.
Without that gap the exchange would take about 100 ms, as on 60, and its p99 would hardly grow.

**The overhead** is 300 ms a step. Ranks and brokers use 67 ms of an average machine's core. In an exchange everything else there takes 80 ms, which bounds the
tunnel's share. So the floor for today's work is 2.1–4.6% of the step, against the 4.4% asked. The rest is the wait for the slowest machine.

**A checkpoint** takes a middling ocean machine's exchange from 60 ms to 560 the first time, and 310 the second. The second fits inside the usual tail, for a
ratio of 1.18, and the floor is 1. Two samples do not show whether only the first is slow.

**First frames** wait for ten ranks to load Python on the slowest core. That is 12–13 s of the 21.9 and of the 14.1, and alone more than a stored plan is allowed.

### What failed

- The benchmark's patience for 0.3.0, 400 s, ran from when each machine had left the run before. The first gave up at step 72 of 85, which restarted the
  atmosphere and spoiled that step's records: with it the overhead reads 30%. Its figures were worked out from each machine's own records, with the benchmark's functions.
- That cost the time for runs of this build on 60 and 250 machines, so there is no scaling curve from one build.
- The run with the loss ends with SIGTERM on all machines at once. Half a minute later about 120 were still waiting for their broker to exit. Three handed in their records,
  but had not reported their end after 140 s, so the benchmark called the run failed. Why is not known.
- The dense run began meanwhile, and such a broker may have held its port. Its logs were not saved, so neither that nor a fault in the dense
  set-up is ruled out. It has no roofline, since it took no step.

## The finished code on 60

Commit e15b63a, one run each, on one group of machines. It differs from the build that ran on 1,000 by fixes outside the usual step.

The large demo took 80 and 122 ms for a usual exchange (p50, p99), so **the p99 grows 5.2 times to 1,000 machines**, where 2 was asked. A step with
a checkpoint took 2.3 usual ones, and the overhead on 2 s came out at −3.7%, with 3.6 s of processor time. The seeds idled at 2.7–4.7%.

| Halvard in blocks, 24 exchanges and 24 steps of 0.2 s | New | 0.3.0, just after | Ratio | Must |
| --- | --- | --- | --- | --- |
| Exchange p50 and p99, checkpoints counted, ms | 145, 351 | 296, 924 | 0.49, 0.38 | 0.5: met in this run |
| Without them | 139, 351 | 295, 313 | 0.47, 1.12 | |
| Overhead on 0.2 s | 51% | 78% | 0.65 | 0.7: met in this run |
| Processor time for that step in ranks and brokers, s | 2.88 | 2.98 | 0.97 | 0.7: missed |
| Whole machines' for an exchange, s | 7.95 | 9.93 | 0.80 | 0.7: missed |

Earlier pairs gave up to 0.77 for the p50, and no gain in overhead, so one pair does not settle those two rows.
