# A rewound copy of a run refused its own archive

`experiments/05`

**Found by** an independent tester (a model) of experiments: edits, copies and rewinds.

**How it showed.** Every job exited with 1.

**Cause.** The entries past the cut bore the original's identity.

**Fix.** An archive inside the run's folder was copied with it, so all that it holds is the copy's own past. One outside
is still refused, since the original may need those files.

**Cost.** None.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_copy_that_is_rewound_takes_back_its_own_archive`.
