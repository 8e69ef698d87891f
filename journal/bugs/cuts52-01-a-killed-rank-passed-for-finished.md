# A detached rank that was killed passed for finished

`cuts52/01`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. The fix of `cuts43/06` brought it under `recover = "alone"`, and that of `cuts51/02` under `"together"`.

**How it showed.** A rank detached and finished. Its peer's crash restarted it. Its next life caught `StepReleased`, printed it, began to write its summary again,
and was killed. The job gave 0 with half a summary.

**Cause.** The supervisor took the error's name in a rank's last output for the cause of its death, even if a signal had killed it.

**Fix.** A rank that dies of a signal other than SIGABRT has not found its reads gone, so it starts again. A launcher may give the status of the ranks that it has killed itself.
It is believed only if a rank told its broker of the error as it left, or if the output names both the error and `MPI_Abort`.

**Not covered.** By reading: a rank that catches and prints the error, and then exits with another error of its own, still passes for finished. So does a launcher whose ranks have all
detached, if one is killed after the error has left its `with` block. Neither has a test.

**Cost.** By reading, a launcher of detached ranks that gives a signal's status with neither sign now starts again, and may fail the job.

**Test.** `test_a_rank_that_is_killed_after_it_has_caught_the_error_starts_again` in tests/runs/test_a_crash_just_after_a_rank_has_left.py. I saw it fail without the fix, under both recoveries.
The tester's script now ends with a whole summary. No test has a launcher.

**Ended in 0.8.0.** [No crash of a detached rank is forgiven](../finished-is-a-record.md), which covers both of the cases above. Each has a test in that file.
