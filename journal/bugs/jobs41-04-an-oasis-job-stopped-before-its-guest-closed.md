# An OASIS job stopped before its guest had met the end

`jobs41/04`, caused by the fix of `clients40/02`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** A guest that read until `EndOfStream` got `RunStopped`.

**Cause.** An OASIS job had waited for its guests to close. The shared wait ended with their last read.

**Fix.** It waits for the close again. `gridlink run` never did, and an idle guest would hold each of its jobs for `timeouts.lost`.

**Cost.** None.

**Test.** `test_status_names_a_wait_and_a_guest_reads_the_true_grid_to_the_end`, in `tests/oasis/test_as_a_run.py`. Without the fix it lacks the option that it calls, so
the tester's script, which failed before and holds now, is the better evidence.
