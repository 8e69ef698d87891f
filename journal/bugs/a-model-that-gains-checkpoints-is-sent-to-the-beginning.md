# A model that gained checkpoints and `replay = "rewind"` in one edit could not join

**Found by** the project's own tests.

**How it showed.** Its join raised `ReplayMismatch`, for being past the cut at t=0. It came from a fix: 0.6.0 went on.

**Cause.** Since [nothing after the cut is final](../nothing-after-the-cut-is-final.md), such a model restarts at the
last cut. The edit had left it at t=50 and its consumer at t=30, which is no cut.

**Fix.** A restart time is never before the time at which the last edit left the component, unless a rewind has passed
that.

**Cost.** None.

**Test.** `test_a_model_that_gains_checkpoints_and_rewinds_at_once_goes_on_where_it_was` in
tests/runs/test_edits_and_cuts.py.

**What failed.** Load was suspected, but it failed every time. So did the `together` case of
`test_an_open_mean_outlasts_two_coasts_a_rewind_and_a_plain_restart`, whose ranks never closed before its plain restart.
By rule 2 of that design they had crashed, so that test's ranks now close. Its checks are the same.
