# Overhead on separate machines

## The questions

One host cannot answer these: its ranks share 32 cores, and its network loses nothing.

| Question | Machines |
| --- | --- |
| Does the benchmark run on separate machines at all, with today's code? | 6 |
| What is Halvard's overhead on a 2 s step, by [the new method](measuring-overhead.md), and where does it go? | 60 |
| What are the large demo's exchange and retransmissions there, to compare with? | 60 |
| What is the large demo's overhead? Is the exchange's tail made by TCP's timers? | 500, since 1,000 were not to be had |
| Does a dense schedule start, with every value right? | 500, since 1,000 were not to be had |

## The runs

Each is a single run. [docs/scale.md](../docs/scale.md) has the main figures. Halvard ran a0c3388e, and the others the source of 42587ef2.
The last column counts all machines' TCP traffic in one exchange, the demo's own sums too.

| Run | Exchanges; steps | Overhead, % | Null | Known 2% | Exchange p50, p99, ms | Resent, timeouts, loss probes |
| --- | --- | --- | --- | --- | --- | --- |
| Halvard, 60 | 36; 48 | 7.8 ± 2.8 | 0.3 ± 5.9 | 0.7 ± 3.7 | 266, 510 | 32, 0.07, 29 |
| Large, 60 | 36; 0 | | | | 84, 129 | 4.9, 0, 5.1 |
| Dense, 60 | 36; 0 | | | | 138, 420 | 35, 0, 35 |
| Large, 500 | 36; 48 | 2.1 ± 7.4 | 1.9 ± 8.4 | 2.1 ± 6.4 | 260, 450 | 58, 0.13, 56 |
| Dense, 500 | 12; 24 | 23 ± 16 | 3.1 ± 6.8 | 7.9 ± 9.0 | 770, 1,709 | 3,160, 1.0, 3,155 |
| Large, 500, with `tcp_rto_min_us` at 20 ms | 36; 0 | | | | 190, 345 | 4,856, 11, 4,842 |

None of 33 billion values was wrong on 500 machines. Two shards moved in the dense run, and none in the other two.

**The method does not reach half a point here.** The controls' intervals are as wide as the overhead's, so the noise is in the free
steps too. Two points would take about 14 times as many steps.

**The roofline.** On 500 machines, ranks and brokers use 64 ms of an average core in a step, or 2.1%, before the tunnel's share. Of that, 26 ms is used
at rest too, which the overhead leaves out. Dense uses 200 ms, or 6.7%. Halvard uses 85 ms, or 3.6%.

**The tail.** The p99 grows 3.5 times from 60 machines to 500, where 2 is the aim. The guess was TCP's retransmission timeout, and that is wrong:
it fires in one exchange of eight, while the median exchange is slow. Nearly all that is resent is a loss probe. A shorter timer took a quarter off the exchange
in one later run, but resent 80 times as much, and these machines drift by 20%. So it is not built.

**Halvard's exchange is worse than 0.4.0's** 123–159 ms, on other machines. The slowest puts are mostly on the same few. No cause is known.

## What failed

- Halvard's models finished, but its archiver never did. Its ranks now wait for each other's part of a file, and these machines share no folder.
  The rehearsal on 6 machines had only one such rank. Across machines, the demo's archiver now checks its means and writes nothing.
- The results of a first set of runs on 60 machines were not fetched in time, and are lost.
- No machine was destroyed in these runs.

## The questions for the release

| Question | Machines |
| --- | --- |
| Is Halvard's exchange really worse than 0.4.0's, in turns with it and 0.5.0 on the same machines? | 60 |
| What is Halvard's overhead, with an archiver that finishes and more steps? | 60 |
| How long does Halvard stall when a machine is destroyed, and is every value still right? | 60 |
| What are the large demo's overhead and tail at the size of the target? Does a dense schedule run there? | 1,000 |

## The answers

These ran the source of 85710027, on one set of 60 machines. No value was wrong. The raw results were lost with the machine that had
fetched them, so the figures are from notes made of them.

**The exchange is better than 0.5.0's, and worse than 0.4.0's.** Each release ran three times, in turns, with 36 exchanges:

| | This release | 0.5.0 | 0.4.0 |
| --- | --- | --- | --- |
| Exchange without a checkpoint, p50, ms | 258, 177, 178 | 196, 217, 250 | 227, 108, 118 |
| Its p99 | 671, 239, 358 | 279, 605, 659 | 442, 257, 350 |
| One rank's calls, p50 | 96–100 | 118–123 | 57–61 |
| Processor ms for an exchange, in all ranks and all brokers | 1,820; 1,960 | 1,900; 2,430 | 1,110; 1,280 |

The medians' ratios, 0.82 and 1.5, are close to those of the processor time, 0.87 and 1.6. So here the exchange is bound by the one core,
and [the profile on one host](where-the-step-goes.md) is the place to look. This release's first run was slower than any of 0.5.0's.

**Halvard's overhead is 10.9 ± 2.8%, where 5 is the must.** That is over 192 steps, whose free length was 2,466 ms. The p99 is 50%. The null arm gave
−0.2 ± 2.9, and the known 2% gave 3.6 ± 2.5.

| For one step | ms | Share |
| --- | --- | --- |
| The roofline: ranks' and brokers' processor time on an average machine, with 26 ms that is used at rest too | 87 | 3.5% |
| The exchange in that run, p50, which ends with the slowest machine | 293 | 11.9% |
| The overhead | 269 | 10.9% |

So a step pays about one whole exchange, since the global sum waits for the slowest machine. That is three times an average machine's processor time.
The machines' uneven speeds and the tunnel's use of the core are the likely causes, and were not measured apart. Four shards moved in that run with no
fault given. The cause was not found.

**A destroyed machine,** with one spare: its shard moved after 1.15 s. The 512 ranks of its component started again after 7.1 s, had joined after 15.0 s,
and had frames after 15.3 s. The other models' longest wait was 16.3 s. There were seven shard moves in all, and 2.8 billion values were checked.

**1,000 machines were refused again.** So the large demo's overhead and a dense schedule are known only on 500.

## What those answers left open

| Question | Machines |
| --- | --- |
| What does the bare probe with two copies take for Halvard's pieces on these machines? | 60 |
| How much of the core goes to the tunnel, and how much slower is the slowest machine? | 60 |
| Why do shards move with no fault? | 60 |

These ran c7ecf728 on two more sets of 60 machines. The first set's demo results were over the size that could be fetched, and are lost.

| On the second set | p50, p99, ms |
| --- | --- |
| `benchmarks.scale floor blocks`, three runs | 359, 683; 355, 821; 358, 692 |
| Gridlink's exchange, after those | 209, 377 |

**Gridlink is faster there than the bare probe,** which took 270–299 ms on the first set. The probe is plain Python and TCP with two copies, so it is a
comparison, and no bound. It has Halvard's ocean and atmosphere, with 20 fields each way and no ice.

The overhead over 96 steps was 8.6 ± 3.9% of 2,670 ms, with a p99 of 37%. The null arm gave 0.1 ± 5.2, and the known 2% gave 1.3 ± 3.8. None of 4.6 billion values was wrong.

| Where that step's 230 ms go | ms | Share of the step |
| --- | --- | --- |
| An ocean machine's 6.9 MB over the tunnel, at 0.7 Gbit/s, on paper | 79 | 3.0% |
| Ranks' and brokers' processor time for an exchange, on an average machine | 64 | 2.4% |
| The median machine's exchange: ocean, atmosphere, ice | 94, 103, 145 | 3.5–5.4% |
| The slowest machine of each component, in the median step | 165, 160, 185 | 6–7% |
| The slowest of all | 209 | 7.8% |

So the median ocean machine is within a fifth of what its second copy costs, and half of the overhead is the wait for the slowest. That is not always the same machine: the worst
machine's own median is 161 ms. On the first set a fixed Python loop took 64 to 163 ms, with a median of 122, and the slowest machine of a turn took 1.54 times the median.
Three per cent times that is 4.6%. So the must of 5% leaves these machines almost nothing beyond the copy itself, and the aim of 3% is out of their reach.

No shard moved in that run, so the four earlier moves are still unexplained. Eleven late puts were looked into, and no holder was called slow.
