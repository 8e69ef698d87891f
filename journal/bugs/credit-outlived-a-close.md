# Credit from a consumer's close outlived its return

`credit-after-rejoin`

**Found by** an independent tester (a model) of the core, whose random calls were checked against an exact model. It showed in 8 of 95 runs.

**How it showed.** A consumer with checkpoints closed, fell more than `max_behind` behind, and joined again. The next put was not held.
Nothing was lost.

**Cause.** A closed consumer with checkpoints lets its producers go on for three intervals, and that was given as credit in advance. After
the join, the rank's credit word was lowered only a moment later, and credit from a message only by the next put's answer.

**Fix.** Credit in advance counts a closed rank as if it were back. Past that, each put asks, and goes on once the consumer's shard has
confirmed that the rank is still closed.

**Cost.** Each such put waits for that confirmation, and so for any failover of the consumer's shard.

**Test.** `tests/runs/test_credit_after_a_rejoin.py`. Its case `elsewhere` fails without the fix; the other depends on a race. The tester's
walk, made to probe more often after a rejoin, failed in 4 of 7 seeds before the fix and in none after.

**A wrong guess.** It looked like the race alone, but 3 of the 7 still failed with 0.7 s between the join and the put.
