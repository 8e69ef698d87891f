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

## What it costs

- A chase lasts until its first holder is tested again, which is after 15 s. So "no move that does not help" is missed by three moves or so.
  Testing that holder at once would leave one. It was not built, since a machine that has just been left is still sending its backlog.
- Two machines that are truly slow one after the other, the first only briefly, pass for a busy shard. The copy then stays on the second for five minutes.
- A busy shard still leaves a holder that makes its puts twice as late. In the simulator, a link that fell to a fifth of the overloaded rate gave 0.99 s
  for 0.50, and was not left. One that fell to a seventeenth was.

This was not tried on separate machines.
