# A test stopped the run before its archiver had joined

**Found by** a whole run of CI, once in five.

**How it showed.** `test_a_rank_that_has_only_land_keeps_in_step_and_ends_with_the_job[False]` failed: in the second
job, the rank over land exited with 1 and `RunStopped`.

**Cause.** The test waited until that rank's cursor was past the first day. A cursor outlives its job, so from the second
job on this held at once. No file waits for that rank, and `down` could come before its join. The product was right: a rank
that never joined does not exit with 0.

**Fix.** The test waits for a cursor that only this job can give, and for the other rank's next get.

**Cost.** None.

**Test.** With that rank's start put off by 3 s, the old test failed and the new one passes. So it does with the other
rank late.

**Wrong guess.** That the test waited for the wrong rank.

**Its kind.** All of tests/apps and tests/known_issues were then run with each rank 3 s late. That showed one more, in
`tests/apps/test_archive_histories.py`, which now waits for both joins.
