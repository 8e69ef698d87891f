# A later job waited for a stand-in that had ended without joining

`parts8/01`

**Found by** an independent tester (a model) of the fix of `values7/06`, which caused it.

**How it showed.** A wrapper found no new files, and exited with 0. Every other rank's first put or get waited for `timeouts.stalled`, and failed.

**Cause.** Only the join of the stand-in's rank 0 opened its gate.

**Fix.** The supervisor also opens it when that rank's task has finished. The note stays, so the next job waits for it again.

**Cost.** None.

**Test.** `test_nobody_waits_for_a_stand_in_whose_command_ends_without_joining`.
