# A branch, a copy or a rewound run with its own `--out` failed with `DataLost`

`parts3/03`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** One archiver rank was three days behind when the run was branched, and failed at the branch's first whole day.
After a rewind, those days were in neither folder.

**Cause.** Notes of earlier folders were kept for one identity and one number of rewinds. With the old folder forgotten, the days
were taken as owed to the new one.

**Fix.** Notes outlast rewinds. In a folder that was left, the drafts before the cut are finished, and nothing is taken back. The first
folder of a copy or branch is marked, and owes none of the days that its original had half written. It warns that they are left out.

**Cost.** One empty file. A rewound run of 0.4.0 has no notes and so passes for a branch: with another `--out` it only warns of such days.

**Test.** `tests/apps/test_archive_drafts_of_other_histories.py`.
