# `replay = "rewind"` could rewind without end

`jobs/04`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** A model repeated its last put before the cut with other bits. 53 starts in 50 s, under `--restarts
2`.

**Cause.** A rewind for a mismatch bypassed the restart policy, and no rewind forgets a put before its cut.

**Fix.** A model with `replay = "rewind"` no longer replays alone. Its crash is counted by the restart policy, and only
then rewinds the run.

**Cost.** Every crash of such a model rewinds.

**Test.** `test_a_mismatch_that_no_rewind_cures_ends_the_run`, in `tests/launch/test_what_counts_as_finished.py`.
