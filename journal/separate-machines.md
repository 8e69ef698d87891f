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

## The roofline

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

## What went wrong at 1,000

The benchmark compared clocks again after the first frames, when its gatherer shared a core with the viewer and ten ranks. That took over
a minute, and 162 machines got offsets of 0.06 to 4 s. Their ranks began each exchange early and counted the offset, so the raw p50 was 4.2 s.
The page leaves them out. The overhead uses each rank's own clock. Clocks are now compared once, before the ranks start.

The lost minute cost the second job. In the next run the machine was destroyed only after the last step, so it timed nothing.
Neither 0.3.0 nor a dense schedule was run at that size.

Eleven shards began a new epoch on the same holders, in two bursts, because "a holder cannot go on". No broker logged why. A guess is that
the tunnels held packets for longer than `TCP_USER_TIMEOUT`. None of 26 billion values was wrong.
