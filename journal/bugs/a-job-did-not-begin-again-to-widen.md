# Now and then a job did not begin again to widen a mask

**Found by** a developer, who ran a test of stand-ins under load.

**How it showed.** A stand-in of two ranks, inside a script, needed a wider mask. The job failed, and advised starting it again, which worked.

**Cause.** The first rank's join undoes the record that a component is a stand-in, until that rank declares it anew. If another rank
exited just then, the supervisor took the component for a model that cannot restart.

**Fix.** The note of its masks counts too. Only a join that succeeds removes that.

**Cost.** None.

**Test.** `test_after_a_rewind_a_mask_widens_for_records_that_its_sample_missed[role undone]`, which was seen to fail without the fix.
