# A finished OASIS model was run a second time

`clients20/03`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After its producer crashed past `oasis_terminate`, a river stood at 2000 after a job of 1000 s.

**Cause.** With no `run.end`, every close looked early.

**Fix.** No OASIS reader is recalled, since the end of an input is a crash to it anyway. Nor is a native one, if the
model's puts had reached `$RUNTIME`. Making that the run's end would have bound native components to it.

**Cost.** None.

**Test.** `test_readers_that_have_finished_are_not_run_again_after_a_late_crash`, in `tests/oasis/test_ends_of_jobs.py`.
