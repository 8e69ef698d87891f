# After an edit of the period, `latest` misdated a put

`archive/24`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** The put of hour 36 was dated hour 42.

**Cause.** A shard took any saved step for the put of its read's time, though an edit may give it another time or other rows.

**Fix.** `piece_named` passes over a step that is in a seam, stands in for another, or lacks cells.

**Cost.** `latest` then waits for the next put.

**Test.** `test_latest_takes_no_carried_step_for_a_put_of_today` in tests/runs/test_masks_that_an_edit_owes.py.
