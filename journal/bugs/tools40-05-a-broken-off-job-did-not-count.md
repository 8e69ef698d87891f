# A job that got on and then had SIGTERM did not part the futile ones

`tools40/05`, which the fix of `tools30/03` missed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two futile `--share` jobs, one that made two checkpoints before its time limit, and a futile one gave 1 with "3 jobs in a row".

**Cause.** The count was touched only after the statuses 0 and 75.

**Fix.** A job that fails or has a signal clears it too, if its coordinator had told of progress. A supervisor that gets SIGKILL cannot.

**Cost.** None.

**Test.** `test_so_does_one_that_gets_on_and_is_then_broken_off`, in `tests/launch/test_every_shared_job_ends.py`, which was seen to fail without the fix.
