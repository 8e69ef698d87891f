# After `--remask`, a regional consumer could not get its last read again

`edits21/05`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** It raised `StepReleased`, though no mask had changed. It came from a fix: 0.6.0 went on.

**Cause.** A finished read may lack the cells of producer ranks that nobody read. So that no new cell would be missing,
the edit released it for every consumer.

**Fix.** The edit keeps it. A rank's join shows whether it has gained cells or has another mask, and only then does its
cursor move past that read.

**Cost.** A component's carryover has one more field, with a default. The read is still released if the edit changes its
times too, or if it is a later edit and some rank is already past that read.

**Test.** `test_a_regional_consumer_gets_its_last_read_again_unless_it_gains_cells` in
tests/runs/test_what_an_edit_leaves_alone.py.

That test failed once in the whole suite. Its stored folder showed that the unread rank's broker had not yet released the
step, so the read was still whole, and rightly kept. The test now waits for that release.
