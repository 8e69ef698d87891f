# A crash behind a pipe counted as a finish

`jobs/14`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** With `python reader.py | tee log`, a rank that aborted its link gave the status 0, and 16 of 20
reads.

**Cause.** The supervisor went by the shell's status alone.

**Fix.** The coordinator judges each exit, by [the rule for launched ranks](../running-finished-or-missing.md).
`abort()` without an error, and an exception that ends a program with no `with` block, now reach the brokers too.

**Cost.** A survey for each batch of exits. A rank that stops before `link.run.end` must close its link.

**Test.** `test_a_crash_that_a_pipe_hides_is_restarted`, in `tests/launch/test_what_counts_as_finished.py`.

**Still open** in a run with no end: a rank that is killed behind a pipe looks like one that chose to stop, and the job
gives 0. No fix was tried. tests/known_issues/test_kills_behind_a_pipe.py shows it.
