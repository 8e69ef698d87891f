# The mark of an undone job condemned two sound disks

`disks3/05`

**Found by** an independent tester (a model) of the fixes to disks.

**How it showed.** A backup was restored, except on a broker that held nothing. Two jobs later, after a clean `down`, `join`
raised `DataLost` and called a whole disk an old copy.

**Cause.** That broker still had a mark. A restored run counts the same generations and epochs again.

**Fix.** A mark has its job's random number, as logs do, and counts only if the records have the same.

**Cost.** Eight bytes in a mark.

**Test.** `test_the_mark_of_a_job_that_was_undone_counts_for_nothing`.
