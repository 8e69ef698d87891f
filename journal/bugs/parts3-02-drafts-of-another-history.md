# After a restored backup, drafts were finished with another history's values

`parts3/02`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** Files had 104 in the south and 204 in the north. With a new `--out` they appeared in the old folder, and nothing
was said. With the same `--out` they appeared before the folder was refused.

**Cause.** The restored run has the same identity, and a rank can compare only its own cells. It took other ranks' marks for
this history's.

**Fix.** Each life of a rank notes a random name in the run's folder, and signs its marks with it. A backup lacks later names, so
their marks do not count. This history's rank compares those cells, on any ranks, and then writes them or refuses the folder.
An earlier folder's draft that has only such marks is left alone. Names are kept for each run folder, since machines that
share none know only their own.

Two other ways were rejected. Refusing any folder with such drafts would refuse a run that repeats its values. Striking out
marks beyond a rank's reported cursor would lose cells whenever the report was stale.

**Left.** Marks of 0.4.0 have no signature, and a backup that is taken during a job has that job's names. Both pass for this
history's. So do another machine's, where machines share no run folder.

**Cost.** An empty file in the run's folder for each life, and one in a draft for each rank.

**Test.** `tests/apps/test_archive_drafts_of_other_histories.py`.
