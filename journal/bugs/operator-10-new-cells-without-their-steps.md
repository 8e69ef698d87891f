# Under `--remask`, a consumer's new cells were missing, and its open mean was wrong

`operator/10`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** A regional consumer took more rows. Lagged reads lacked them, and a mean was 27 for 25.5.

**Cause.** The join refused another mask while saved steps lacked cells, but let pass the cells that no rank had had.

**Fix.** It refuses those too, for producers and consumers alike.

**Cost.** Such a consumer first reads its saved steps, or takes a new input.

**Test.** `test_a_consumer_takes_no_cells_that_its_saved_steps_lack` in tests/runs/test_masks_that_an_edit_owes.py.

**What failed.** A mark on each absent block, which would fail any read of it, was not built. It needs another format of
pieces, and stored carryovers would lack it. So the refusals are the only guard.

That test failed once in the whole suite. Its stored folder showed that the unread rank's broker had not yet released the
step, so no cell was lacking. The test now waits for that release.
