# An archiver refused its own files after a second edit

`cuts41/04`

**Found by** an independent tester (a model) of the fixes to cuts and to ranks that leave. The fix of `archive31/07` caused it, so no release has it.

**How it showed.** One edit gave an archiver checkpoints and a second input. After any later edit, it took that input's files for another run's.

**Cause.** The mark `repeats_from` went into the hash that names an input's content, until the next edit noted the input's unmarked form.

**Fix.** The hash leaves it out, as it does `first_read`, the only other mark that a new input can have.

**Cost.** None.

**Test.** `test_that_inputs_files_are_still_its_own_after_the_next_edit` in tests/runs/test_checkpoints_added_by_an_edit.py. I saw it
fail without the fix.
