# Packets with 128 ranks behind a broker

**Problem.** Where each rank has a core the planner chooses packets. With that choice forced on the whole job, 128 ranks to a broker, a step took 103 to 115 ms.
That was a fifth more than before the native calls, although the ranks worked less. A quarter of the processors' time was idle.

## The cause

A trace of every call showed the ranks spread over eight steps. With packets a rank waits only for its neighbours, so most ran ahead until the viewer held them,
and all then moved at the pace of the slowest. Those were ocean ranks that waited for credit, because their brokers were 16 puts behind with the archiver's folds.

One run each, of 60 steps on 32 cores, under `recover = "together"`:

| Case | Step, ms | Idle | Puts that waited for credit, in a step |
| --- | --- | --- | --- |
| Packets | 103 | 27% | 253 |
| `max_behind = 64` for all | 98 | 27% | 29 |
| Ranks at `nice` 15, on a disturbed host | 112 | 21% | 252 |
| No viewer | 95 | 27% | 142 |
| **No archiver** | **65** | 3% | 118 |
| No archiver, and `max_behind = 64` | 50 | 4% | 0 |
| Neither consumer | 53 | 3% | 11 |
| **16 folding threads, not 2** | **73** | 12% | 309 |
| Bundles | 60 | 22% | 137 |
| Bundles, with neither consumer | 50 | 15% | 65 |
| 0.7.0, with packets | 90, and 126 when disturbed | | |

So the first cause was [the two folding threads](the-flow-of-a-shard.md), which came at the same time as the native calls. A higher priority did not help them.
The second was the puts that the viewer holds, each of which cost its rank about 0.8 ms of Python.

**Decision.** Folds keep a pool of their own, but of up to 16 threads. A held put [waits in C](puts-in-flight.md).

## The result

Three runs each, in turns, with packets. The host's other tenants kept its processors waiting for 35 to 190 s in each round, so the steps are uncertain.
The later commit also has [expected reads](reads-that-far-expects.md). The wait in C was not timed alone.

| ms | 0.7.0 | Now | Ratio of medians |
| --- | --- | --- | --- |
| Step | 93, 101, 105 | 83, 83, 62 | 0.82 |
| Processor time of ranks and brokers | 2705, 2720, 2742 | 1602, 1640, 1432 | 0.59 |

**The target of 0.55 is missed.** Even with no idle core, that processor time is a step of 45 to 51 ms, about half of 0.7.0's. What is left is flat: the kernel's
TCP for the packets, and the brokers' Python, which takes in each put on both holders. One run with bundles took 108 in the worst round, so whether 16 folding threads cost bundles anything is open.

## Packets or bundles

Neither always wins, so the planner goes on choosing. In both cases that one host can time, it picks the quicker.

| ms | Packets | Bundles | The planner's choice |
| --- | --- | --- | --- |
| 29 ranks, each with a core | 36, 33 | 43, 43 | Packets |
| 977 ranks on 32 cores, 128 to a broker | 73 | 60 | Bundles |

A node on which each of 128 ranks has a core was not timed.
