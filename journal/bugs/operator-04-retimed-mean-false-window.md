# A saved mean was served with a window that was not its own

`operator/04`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** It held 6 h and named one put of 4 h, so mean times window lost flux.

**Cause.** Its weight was checked only if a new put was to be added.

**Fix.** A total that the new period ends is checked too, whatever its reduction, unless its window names its very puts.

**Cost.** Those edits are refused.

**Test.** `test_a_saved_mean_that_no_new_put_ends_must_be_whole_new_periods_too` in
tests/runs/test_reads_that_an_edit_owes.py.

**What failed.** Checking every total refused a sound case in test_retiming.py, whose window is true though its puts come to
stand for other times.
