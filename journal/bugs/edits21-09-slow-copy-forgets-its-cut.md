# A slow copy forgot the one cut that all its steps reached

`edits21/09`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** Its last disk was copied two cuts later. It could not start, and `rewind` offered only t=0. 0.6.0
failed too.

**Cause.** The fix of `operator/02` replaced the records' cuts by those that the last disk had heard of.

**Fix.** At its first start, a copy takes the cuts that the records or any disk know, less those that its steps do not
reach.

**Cost.** That of `edits21/03`. Until that start, `rewind` still knows only the later cuts.

**Test.** `test_it_goes_on_from_the_cut_that_its_steps_reach` in tests/runs/test_slow_copies_of_a_live_run.py.
