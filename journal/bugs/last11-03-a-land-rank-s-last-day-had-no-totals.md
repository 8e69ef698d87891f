# The last day of 0.4.0's rank over land had no totals

`last11/03`

**Found by** an independent tester (a model) of the last fixes, in one of 30 random chains of jobs.

**How it showed.** After an upgrade and a rewind, a month had no file, with a warning. All its daily files were there.

**Cause.** That rank had been ended between a day's file and its totals. The rank that took over its cells repeated the day only if it was
two or more reads back.

**Fix.** It repeats the last begun read of any cells that it takes over.

**Cost.** One share of one read, once.

**Test.** `tests/apps/test_archive_of_a_land_rank_of_0_4_0.py`, on a folder that 0.4.0 left in that state.

**What failed.** Another tester (a model) moved that day's file away first. The repeat then began a draft that nobody would finish, and the job failed
with a false `DataLost` (`last12/01`). So it already had, if the rank was further back (`last12/02`): we had taken that path for proven. The repeat now
adds to the totals and to drafts that exist, and begins no file. The test's second case shows it.
