# A rewind left a gap in the archive of an added input

`cuts41/05`

**Found by** an independent tester (a model) of the fixes to cuts and to ranks that leave. The fix of `archive31/07` caused it, so no release has it.

**How it showed.** One edit gave an archiver of lagged means checkpoints, and a new input. A crash took the run back to the edit. The new
input's first files went to `rewound/`, and were never written again. The job exited with 0.

**Cause.** `repeats_from` was computed from the old inputs, and put on the new one too, whose reads before it the rewind had forgotten.

**Fix.** No input's mark is past the first of its own reads that the rewind forgets. The component goes back as far as any of its inputs.

**Cost.** None.

**Test.** `test_an_input_that_the_same_edit_adds_is_read_again_from_the_cut` in tests/runs/test_checkpoints_added_by_an_edit.py. I saw it
fail without the fix.
