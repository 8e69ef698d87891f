# One crash at a run's end refused its repeated closing put

`cuts21/02`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** An inexact model repeated the put after a rewind, and was told that `run.end` had been raised. No
release had this.

**Cause.** The mark did not say which end it closed.

**Fix.** It does, and counts only under a later one.

**Cost.** None.

**Test.** `test_a_guess_is_marked_with_its_put_and_counts_only_once_the_end_is_raised`, in
`tests/runs/test_closing_puts.py`.
