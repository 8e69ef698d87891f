# An edit by 0.4.0 just before the upgrade lost cells

`tools4/06`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** 0.4.0 made an edit, and no rank joined. After the upgrade, saved reads lacked 32 of 104 cells, with no error.

**Cause.** An edit drops the plans, so there was none of 0.4.0 to keep (`values2/01`). Its carryover has no steps of the producer
ranks that the old weights did not need, and gives their rows as invalid.

**Fix.** While a carryover of an earlier release is untaken, `up`, `run` and `check` look for old ranks that lack reads. If today's
plan needs one for a read still to be made, or cannot be made, the start is refused. One more job with 0.4.0 stores a plan to keep.

**Cost.** The launcher reads those carryovers, and plans the input if some rank lacks a read.

**Left.** If the producer took the carryover under 0.4.0, its lacking rows can no longer be told from values that were put as
missing. Its saved reads then lack cells if no plan of 0.4.0 shows that today's needs more. The upgrade steps say to read them first.

**Test.** `test_an_edit_by_0_4_0_is_taken_only_if_no_read_lacks_cells` in `tests/runs/test_kept_weights_are_replaced.py`.
What is left is in `tests/known_issues/test_weights_of_0_4_0.py`.
