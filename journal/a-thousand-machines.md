# The large demo on 500 machines, in place of 1,000

## The question

Does the large demo run on 1,000 machines, with 10,000 ranks, in blocks and dense, with every value right? Does it go on when one machine is destroyed?
The aims for an exchange are 130 ms in blocks and 385 ms dense, which is half of what an earlier release took on 500.

No smaller cluster answers this. The dense run of 0.4.0 failed only at this size, and [300 machines](three-hundred-machines.md) did not show why.
One host can hold 1,000 brokers, but not their 214,000 pairs of dense partners, and it has no late first packets.

**1,000 machines were refused, and 500 were the most on offer.** So the question was put to 500: first with their share of the demo, and then with all 10,000 ranks, twenty on each core.
It stays open for 1,000.

## The first 500

These ran 96cea93c. Each column is one run, with 32 timed exchanges where it has any. None of 38 billion values was wrong.

| | Blocks | Dense | Dense, with a loss | Blocks | Dense, for a loss |
| --- | --- | --- | --- | --- | --- |
| Ranks | 5,000 | 5,000 | 4,990 | 10,000 | 10,000 |
| First frames, from the commands' start; from the last `join`, s | 36; 6.2 | 39; 10.2 | 35; 9.0 | 43; 7.8 | 53; 14.2 |
| Exchange without a checkpoint, p50 and p99, ms | **363**, 974 | **706**, 1,345 | | 645, 1,258 | |
| The aim | 130: **missed** | 385: **missed** | | | |
| One rank's exchange, p50 | 53 | 409 | | 129 | |
| Processor ms for an exchange, in a machine's ranks; broker; all of it | 15; 24; 102 | 30; 103; 378 | | 36; 42; 195 | |
| Elections; shard moves | 2; 0 | 3; 6 | 8; 41 | 1; 4 | 11; 68 |
| From the last step to the brokers' exit, s | 62 | 71 | | 27 | **Failed at step 3** |

The destroyed machine's shard moved after 1.5 s. The atmosphere had frames again after 72 s, and the other models waited 91 s. On 300 machines that had been 22 and 28.
This run came after the failed one, and is half its size. It does not stand in for it.

### The roofline

Bare sockets ran on the same machines, for six timed turns. Each sender had 3.9 MB, an ocean machine's step with ten ranks.

| ms | The usual machine | The slowest of a turn, p50 | The worst |
| --- | --- | --- | --- |
| A second copy, from every machine | 59 | 567 | 1,010 |
| A dense schedule | 100 | 240 | 324 |
| The same in two hops | 119 | 323 | 506 |

In blocks, a middling rank's 53 ms are at the copy's 59. The exchange ends with the slowest machine, where the bare copy alone takes longer than Gridlink's whole exchange. (In the demo only two machines in five
send so much.) So 130 ms is out of these machines' reach, and so is 2% of a 3 s step.

Dense is bound by the core. An average machine is busy for 378 ms, of which Gridlink has 133, and the tunnel and the demo's checks the rest. The slowest machines have half that speed, which gives the 706.
The aim of 385 needs the slowest to be as quick as the average. Two hops would not help at this size.

## Why the dense run of 10,000 ranks failed

No fault had been given. Two busy brokers passed for silent, and their shards moved. The ranks waited, so the coordinator surveyed them. It fell silent and was replaced, and so was each successor,
ten times in four minutes. After 60 s without an answer, the launchers gave up. No wrong value had been read.

**A survey grew as the ranks times the machines.** The reports of a dense run were merged on the assumption that all ranks wait for the same ranks. In the demo that is so only while an atmosphere rank has more sea cells than
the ocean has ranks, which is up to about 300 machines. Past that, each rank waits for a set of its own. So no run on one host had shown it, and `benchmarks.scale_coordinator` had no stall at all.
It has one now, with `--dense`. This may be what stopped 0.4.0 on 1,000 machines too, but those logs are lost.

| A survey of a stall, with 500 machines of 20 ranks, at three times the processor time | Busy, s | Longest turn, s |
| --- | --- | --- |
| As it was | 153 | 15 |
| The coordinator links each get to one shard only: that with the gravest blocker | 195 | 15 |
| Each shard reports only one blocker for each get | 19 | 0.37 |
| Both, as kept | **1.2** | 0.24 |

Those are single runs on a busy host. The first mend gains nothing alone, since ranking a million edges costs as much as linking them. Both begin only past a bound, so smaller surveys are as they were. Every link that is left is true, and a get that needs a lost rank still leads to it. The price is that a get which needs it only by way of
another waiting rank may be put down to a rank that computes, until that one has put. Exact links would need bitmaps of waiters in the reports and in the search for cycles. That was not built.
Held puts still name all their blockers.

**Many short callbacks made one long turn.** A broker takes up to 256 sockets in a turn, and gave signs of life only inside long walks. At a job's end, each launcher's report costs the coordinator about 9 ms on those machines, by the benchmark,
and the other seeds wait 1.25 s. That is the likely cause of the elections at the ends above. A turn now gives a sign every 0.2 s. Its gain was not measured alone.

## The same run again

The run failed only at that size, so each mend had to go back to 500 machines. The seeds were profiled in these runs.

| With | Until the loss | After it |
| --- | --- | --- |
| The coordinator's single links, and the signs | 30 steps, under one coordinator | **Failed.** No spare was called, and after 60 s the ranks raised `PeerLost`. Three more elections |
| The shards' single blockers too, and one walk for all launchers' looks | 30 steps, under one coordinator | **The spare took over, and all 73 steps were made,** still under that coordinator. **The job did not end** |

The first mend had been tried against stand-ins whose ranks need runs of neighbours, which makes 40 sets a shard: 14 s became 1.1. Real ranks need scattered ones. The profile had the coordinator decoding, merging and ranking those reports for
two thirds of its time. In another half minute, it spent 30% on walking all shards for each launcher that had had no answer, and was looking for a coordinator.

The last row had 490 machines and a spare. Two starts before it stood still after the first frames, because the tunnels of seven machines, and then of one more, lost their links to most others. In the second, `status` showed the atmosphere outside any call,
which fits a wait in its own global sum. Nine machines were left out. In the run that counts:

- The lost shard moved at once, and the spare's ranks had frames after about 45 s. Their next step came 70 s later, while several shards moved. One more machine had bad links then, but the cause is not known.
- The coordinator was replaced 56 s after the last step. The job had not ended 165 s after that step, and the machines were given back. **So the ranks' records were not gathered, and that run's values are unchecked.**
  Giving them back then was a mistake: `status` would have told what the job waited for.

## What is left

- **A slow end.** All three ends that took over a minute had an election in them. In blocks, every machine was nearly idle until exactly 60 s after the ranks had finished, which suggests one request that ran out `timeouts.lost`.
  On one host, with ten machines, a coordinator that was frozen for 3 s at four moments of the end did not show it: those jobs ended in 9–10 s.
- **The policy's clock counts ticks, and the ranks' counts seconds.** An overloaded coordinator's ticks come late, and a spare is called only after two surveys. So it can be called too late, as the first row above suggests.
- **A launcher that has no answer dials the seeds** every half second to two seconds, which adds to their load.
- **In a dense stall, a broker looks through every waiting pull at each tick** (`serve_partly`). That was about 40% of a seed's samples when it did not coordinate.

## The question of the end

On the final source, does that job (dense, 10,000 ranks, about 490 machines and a spare, one destroyed) end with every value right? If its end is slow, what does it wait for?
It showed only at that size: ten machines on one host ended in 9–10 s. There is one run, with fewer steps. If the end is slow, `status`, the logs and the live processes are taken before the machines go back.

**It ended, 47 s after its last step, and none of 14 billion values was wrong. What the end waits for is still not known.**
This ran 37d7e008, on 499 machines and a spare, with `--fraction 1 --size large --layouts dense --spare --lose 351 --steps 24 --step-seconds 0.3`. That is 49 steps, where the run before had 73.
No machine was reported to have bad links, so none was left out. One mend came later and was not in it: ba2de931, for a spare that is called twice.

| | Seconds |
| --- | --- |
| First frames, from the commands' start; from the last `join` | 77; 14.9 |
| From the loss: its shard moved; the atmosphere's 5,360 ranks had joined again; they had frames | 3.1; 44; 53 |
| The longest wait of the other models | 63 |
| From the last step: the only change of coordinator | 21 |
| `status` showed every rank closed, the archiver's and the viewer too, and all 499 brokers up | About 35–40 |
| The brokers exited | 45–47 |

So for the last seconds at least, the job waited for no rank's work. The live processes were listed 55 s after the last step, which was too late: no rank or broker was left. From 9 s after the last step until their exit,
the brokers logged nothing but the election. It came at the end again, after one coordinator had lasted through the start and the loss.

This does not explain the run that did not end, and one good run does not close it. That run had a machine with bad links, and its seeds logged silent brokers and moving shards late in the run. This one had neither at its end.
Whether that is the difference was not tested. A next run should sample the seeds' and launchers' stacks from the last step on, by itself, since 47 s is too short to do it by hand.

## The cost

| | Minutes | Core-hours |
| --- | --- | --- |
| The first 500: five runs and the probe | 29 | 245 |
| The second | 12 | 99 |
| The third, with its two false starts | 24 | 200 |
| The fourth, for the end | 13 | 105 |

Starting 500 machines took 5 minutes. A built checkout without the test packages is 80 MB as one archive, and was on all of them in under a minute, with nothing to compile.
That replaces the copy and the build in [the steps for 1,000](three-hundred-machines.md#the-steps-for-1000). The machine to be destroyed must have no archiver rank and no viewer, whose last records would go with it.

## The question on 16 machines, again

Does Halvard's exchange take at most 0.8 of 0.7.0's time on the finished code? [Outside a job that was not shown](where-the-time-goes.md#the-question-on-16-machines), so there are five pairs of runs now, with 84 exchanges each.

**Yes, in all ten pairs.** The aim of 0.5 is met in a job, in four pairs of five, and missed outside one. These ran d238d7b2, with 256 ranks, and 0.7.0 went first. Each case had 16 machines of its own.
Every run checked 852 million values, and none was wrong. The runs took 8 core-hours.

| ms, in each run | In a job: 0.7.0 | Now | Outside a job: 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| The exchange without a checkpoint, p50 | 240, 300, 282, 271, 266 | 114, 187, 138, 130, 133 | 143, 142, 212, 184, 178 | 97, 95, 133, 132, 114 |
| **Over 0.7.0's, in each pair** | | **0.47, 0.62, 0.49, 0.48, 0.50** | | **0.68, 0.67, 0.63, 0.72, 0.64** |
| Its p99 | 350, 632, 575, 383, 595 | 259, 526, 452, 303, 265 | 253, 301, 513, 445, 426 | 275, 394, 387, 358, 272 |
| One rank's exchange, p50 | 165–187 | 72–89 | 90–106 | 54–63 |
| With a checkpoint, p50 | 417, 411, 507, 448, 464 | 307, 347, 360, 351, 384 | 301, 306, 429, 338, 298 | 294, 283, 491, 386, 333 |
| Processor time of all ranks' calls | 582–613 | 342–359 | 505–544 | 329–340 |
| Of all brokers | 1,333–1,453 | 576–645 | 481–570 | 365–401 |
| A bare copy of 6.9 MB: the usual machine; the slowest of a turn, p50 | | 62; 113 | | 63; 126 |

Outside a job the exchange is at the bare copy's time on the slowest machine, so 0.5 would need frames that [do not wait for the copy](rows-before-their-piece.md). There, a step with a checkpoint is no quicker than 0.7.0's, and the p99 was worse in two pairs.
