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

**A second fix.** Signatures missed three cases: marks of 0.4.0, which have none; a backup taken during a job, which has that job's
names; and machines that share no run folder. All have one cure, which
needs no signature. A mark is of this history just if the rank that owns its cells has come past that read in this history:

- Before its first get, a rank *withdraws* the marks in its cells for the reads that it has yet to make. It knows those exactly.
  Writing the cells again takes that back. A withdrawal names its run, so a copy cannot spoil its original's drafts.
- A rank counts a mark that it found at its start only once the run's status has the owner past that read, or closed. It asks only
  if the draft is otherwise whole. The doubt is in memory, so a stale answer delays a file and loses nothing.

Signing with an identity of the job was rejected: a lagging rank could then finish no file unless all the others were started too.
Signatures stay, since they let new ranks compare an abandoned draft, and keep a run out of a folder that it has left.

**Cost.** An empty file in the run's folder for each life, and one in a draft for each rank. A status request for each inherited
draft at most, unless its owner is behind. A rank finishes no inherited draft after an edit until the owners have joined.

**Test.** `tests/apps/test_archive_drafts_of_other_histories.py`.
