# A refused edit was accepted as a second edit

`tools1/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `normalize` changed reads that had been made, once another edit had gone first.

**Cause.** Reads were looked for only in the shards, which have no ranks until they join.

**Fix.** `StoredRun.ranks_of` gives an outline of the carryover in their place, and all checks use it.

**Cost.** None.

**Test.** `test_a_second_edit_changes_no_read_past_the_restart_time` in tests/runs/test_edits_keep_every_read.py.
