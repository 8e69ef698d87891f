# After an edit, a step that only some ranks had put was saved anew

`tools1/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two consumers read two versions of it, with no `ReplayMismatch`.

**Cause.** Every rank was cut back to the slowest one's step, digests and all.

**Fix.** A rank that was ahead also leaves its whole stream, which a new rank with the very same cells takes. On changed cells
those steps are still put anew without comparison, as the manual says.

**Cost.** Such a rank's carryover has its steps twice.

**Test.** `test_a_step_that_only_one_rank_had_put_still_stands` in tests/runs/test_edits_keep_every_read.py.
