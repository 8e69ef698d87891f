# A detached rank that came back and exited held its component's checkpoints

`cuts41/01`

**Found by** an independent tester (a model) of the fixes to cuts and to ranks that leave. 0.6.0 has it too.

**How it showed.** A reader's rank detached, took the job's last checkpoint and closed. In the next job its first get raised
`StepReleased`. The supervisor said that the run goes on without it, but the producer got `PeerLost`, in that job and the next.

**Cause.** Checkpoints did without a rank only if its present life had closed. This one ended by an exception.

**Fix.** A rank that joins already detached tells its shard at once that no checkpoint is to wait for it. The coordinator takes that
life's exit, once the supervisor has accepted it, for its close.

**Cost.** One more sync at such a rank's join.

**Test.** `test_a_rank_that_exits_on_finding_itself_detached_is_not_awaited` in tests/runs/test_ranks_that_detach_alone.py. I saw it
fail without the fix.
