# A model that failed through `oasis_terminate` could not restart

`psmile/20`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** After `oasis_terminate; stop 1`, each new life got `StepReleased`.

**Cause.** Its detach became final once all its ranks had closed, before their status was known.

**Fix.** As for [`jobs/13`](jobs-13-siblings-crash-detaches-a-rank.md).

**Cost.** The same.

**Test.** `test_a_close_that_a_crash_follows_detaches_nothing`, in `tests/launch/test_what_counts_as_finished.py`.
