# A run failed if one rank of a reader with checkpoints detached and exited

`cuts31/03`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** The other ranks read on, and they and their producers got `PeerLost`, which named the rank and the
checkpoint. Nothing was lost. 0.6.0 has this too.

**Cause.** A checkpoint was complete only once every rank had taken it, and reads are kept until then.

**Fix.** The checkpoints of a component with no outputs do without a rank that has detached and closed. That rank keeps its
last one as its own `restart_time`. [Ranks that leave](../ranks-that-leave.md) has the design, and `protocol/leaving.m` the model.

**Cost.** One more sync at such a rank's close.

**Open.** If it closed with reads after its last checkpoint, a restart finds those reads gone, and gets `StepReleased`. `gridlink run`
goes on without a rank that it started by itself, but under `mpirun` that error ends the job. A producer keeps its steps from one
floor on, so it cannot keep those few alone. tests/known_issues/test_ranks_that_leave_without_a_checkpoint.py has the expected failure.
By its trace, simulator seed 58000082 (`--harsh --leaving`) meets this too.

**Tried for that, and not kept.** [A patch](../paths/reads-spared-for-a-rank-that-left.patch) spares those few reads below the floor, and serves them to the rank. With `recover = "alone"` the
expected failure then passed, in the same job and in the next. But an edit still dropped the reads, and both cases of
`test_a_rank_that_exits_on_finding_itself_detached_is_not_awaited` no longer ended; I did not find out why. With `together`, which
that seed has, it does not help: release follows the cursors there, so the reads may be gone before the rank detaches. To keep them, every reader would have to keep
all reads since its checkpoint. No model was changed for it.

**Test.** tests/runs/test_ranks_that_detach_alone.py, whose first test was an expected failure, and the seeds 194, 212, 215 and
259 in tests/simulator/test_leaving.py.

**Wrong guesses.** I took it that `gridlink run` already did without a restarted rank that finds its reads gone. It did so only
if the rank had never been restarted, as a test then showed.

Those seeds hung for a second reason too. The simulated rank did not close when its plan said so, but waited for its
peers with its link open, and took no checkpoints. Nothing can tell that from a slow rank. It now closes.
