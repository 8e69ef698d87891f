# A shard that is chased round the cluster

**Problem.** On 66 machines of two cores, most ranks had landed in one shard. Each broker that held its copy failed the speed test, was named
slow, lost the copy, and recovered. The copy moved 29 times in nine minutes, and each move copied the whole backlog. That run reached step 70,
where a run without the funnel made 145 steps in six minutes. The funnel is mended, but any machine whose ranks put far more than the others' can do the same.

The test cannot tell a slow machine from one that the shard overloads. `tests/simulator/test_sickness.py` shows it on 12 brokers, with a
slowness that follows the far copy.

**Decision.** The coordinator records which holders it has named for each shard's late puts. If one of those has since recovered, and yet another
holder fails within two minutes, the shard is the cause. It then stays, and `status` names it (`cluster/busy_shards.py`).

| Option | Result |
| --- | --- |
| As before | 11 moves in 120 s of simulated time, and no end to them. Only the limit of a quarter of the machines paces them |
| **A holder's recovery shows that it was the shard** | 3 moves, and then none |
| Stop after two moves, whatever became of their holders | Not built. Where a quarter of the machines are truly slow, one shard in sixteen would stay on a slow one |
| Weigh the test by the broker's own processor time | Not built. It tells nothing about a link, and on a machine of one core the ranks take the time that the broker lacks |
| Compare the puts' lateness before and after a move | Lateness is reported while a put still waits, in steps of 0.25 s, and only above a bar. For one steady fault it ranged from 0.1 to 0.6 s |

## From three moves to one

The first holder was tested again only after 15 s, and the chase went on until then. Now it is tested as soon as a second holder fails, before the copy
moves again. If it is still slow, the copy moves at the next late put, as before. The first move cannot be spared, since it is the experiment.

That alone left two moves. The shard was found busy by a put that was 0.1 s late, and its next report, of 0.35 s, counted as twice as late.

| What counts as worse than usual | In ten simulated seeds |
| --- | --- |
| Twice the put that found it busy | A second move, in the first seed |
| Twice the worst in the next 15 s | The speed tests themselves delayed one put by 1.6 s. A link 17 times slower was then not left, in one of nine seeds |
| A third of the speed that the holder's test then showed | No link was left, in any. An overloaded holder's test seems not to end in time, so there is no speed to compare |
| **Twice that put, but at least 1.2 s, and nothing in the first 15 s** | One move, and the slower link is left, in all |

## A copy that comes back

[On 300 machines](three-hundred-machines.md), a broker that had been silent for 0.6 s was given another shard's copy at once, to even out the load. That happened after most
silences, and one broker fell silent again 31 s later. A holder that was no longer slow got its copy back within 20 ms. Now a broker gets no copy for the sake of balance until
it has been well for a minute. Its own shard still comes home at once, and a failover may still choose it. A run of 16 brokers or fewer waits only after slowness.

## What it costs

- Two machines that are truly slow one after the other, the first only briefly, pass for a busy shard. The copy then stays on the second for five minutes.
- A busy shard still leaves a holder that makes its puts twice as late. In the simulator, a link that fell to a fifth of the overloaded rate gave 0.99 s
  for 0.50, and was not left. One that fell to a seventeenth was.

This was not tried on separate machines.
