# A crash fails the job just after the archiver is given checkpoints

`archive31/07`, open.

**Found by** an independent tester (a model) of the fixes to archives and recordings. 0.6.0 has it too.

**How it shows.** Under `recover = "together"`, an edit gives an archiver of means `checkpoint_every`. A model crashes before the next cut.
That job and the next end with "The run cannot go back to 4d. It keeps t=0". Undoing the edit lets the run finish, but the message does not say so.

**Likely cause,** by reading. `ClusterMetadata.cuts` intersects the cuts of all that take checkpoints, and the archiver has none yet.

**Fix.** None has been tried.

**Test.** An expected failure in tests/known_issues/test_checkpoints_added_by_an_edit.py, which passes without the edit.
A first version, whose archiver read snapshots, did not show the bug in its one run.
