# A job's end took the last reads of a rank that had left

`cuts41/02`

**Found by** an independent tester (a model) of the fixes to cuts and to ranks that leave. The fix of `cuts31/03` caused it, so no release has it.

**How it showed.** Under `mpirun`, a reader's rank detached and closed with a read after its last checkpoint, shortly before the job's
end. Every later job failed with `StepReleased`. 0.6.0 restarted both ranks at that checkpoint, and finished.

**Cause.** At a job's end, checkpoints did without a closed rank at once, whatever a restart would have it repeat.

**Fix.** They do so only if the rank would repeat no read, or if the job would otherwise make no progress, which failed in 0.6.0.
The rule is now in `protocol/leaving.m`, whose variant `job_end_strands` is the old one.

**Second find** (`cuts43/01`). A job that ended two checkpoints on did the same, though the run could have finished without leaving the rank.
Such a rank is now left only if a put before `run.end` would wait for it. A run with no end cannot know, and still leaves it two checkpoints on.
The model then found that one rank's leaving could take along another that had skipped a checkpoint, so each checkpoint is judged by its own absent ranks.

**Cost.** Otherwise the next job begins at that rank's checkpoint, as in 0.6.0.

**Test.** `test_a_jobs_end_takes_no_read_from_a_rank_that_left_between_checkpoints` in tests/runs/test_ranks_that_detach_alone.py. I saw
it fail without the fix. The test after it guards jobs of one interval.
