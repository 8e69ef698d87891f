# A chain of `--share` jobs that got nowhere was never stopped

`K72`

**Found by** a model that listed the known bugs from this journal.

**How it showed.** Each job gave 75, for ever.

**Cause.** Only `run` counted such jobs, from a status that most machines lack.

**Fix.** Each supervisor hears from the coordinator how far the run has come, and counts in its own folder. The entry's
other half is no bug: a rank that calls `detach()` and then crashes may have left work undone, and its reads are gone at
its own wish, so 1 is the true status. A detach by `close` [no longer outlasts a
crash](jobs-13-siblings-crash-detaches-a-rank.md).

**Cost.** None.

**Test.** `test_a_machine_that_never_comes_ends_each_job_and_then_the_chain`, in
`tests/launch/test_every_shared_job_ends.py`.
