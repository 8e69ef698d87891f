# A recorded model repeated a read on other cells

`edits2/01`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** After a change of ranks, `next_time` gave rank 0 a read that it had made, and rank 1 the next.

**Cause.** The note of a rank's last get was checked against the track of its new cells, which was empty.

**Fix.** The note names its track, and counts only for that one. On other cells, the ranks go on as without a recording.

**Cost.** None.

**Test.** tests/apps/test_what_an_edit_inherits.py, `test_a_recorded_model_repeats_no_read_on_other_cells`.
