# A `--share` job never ended if a rank exited without joining

`jobs/03`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Every process had exited, and every command idled.

**Cause.** As for `jobs/02`: an absent rank, or an open registration, counted as work.

**Fix.** For launched ranks, only their machines' reports count.

**Cost.** None.

**Test.** `test_a_rank_may_finish_without_joining`, in `tests/launch/test_every_shared_job_ends.py`.
