# A chain of jobs never got past the edit that gave its archiver checkpoints

`cuts41/03`

**Found by** an independent tester (a model) of the fixes to cuts and to ranks that leave. 0.6.0 failed here with an error.

**How it showed.** Under `together`, an archiver of means of 40 gained checkpoints every 20, at t=40. Each job of `--for 20` then said
that it had finished, and the next went back to 40.

**Cause.** The edit put the archiver's checkpoint at its next read, 80. It never took one at 60, so that was no cut.

**Fix.** The edit counts the cuts before that read as the reader's too. A rewind to them has it repeat nothing.

**Cost.** None.

**Test.** `test_short_jobs_get_on_while_its_next_read_is_two_cuts_away` in tests/runs/test_checkpoints_added_by_an_edit.py. I saw it fail
without the fix.
