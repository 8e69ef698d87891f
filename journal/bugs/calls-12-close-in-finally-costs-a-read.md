# A close in `finally` cost a read

`calls/12`

**Found by** an independent tester (a model) of the Python calls.

**How it showed.** The manual's restart recipe never wrote the file on which its last life had failed, and the job gave
0.

**Cause.** Every close raised `closed_at`, even one during an exception.

**Fix.** Such a close leaves `closed_at` alone, in the next job too.

**Cost.** One stored field of a rank's state, with a default.

**Test.** `test_a_close_during_an_error_does_not_say_that_the_last_frame_was_dealt_with`, in
`tests/launch/test_what_counts_as_finished.py`.

**What failed.** The state's own `unwinding` would not do: the near holder clears it once readers have been told of the
close.
