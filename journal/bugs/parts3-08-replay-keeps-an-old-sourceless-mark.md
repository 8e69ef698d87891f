# A replay's `has_sources` was false after an edit of `fill` with other ranks

`parts3/08`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** It was false beside frames with values, on the split of the job in which it was true.

**Cause.** A cell had no source if any track said so, even one from before the edit.

**Fix.** A track with just the rank's cells decides alone.

**Test.** `test_a_replay_has_the_sources_that_ranks_gained_by_an_edit` in `tests/runs/test_recording_is_faithful.py`.
