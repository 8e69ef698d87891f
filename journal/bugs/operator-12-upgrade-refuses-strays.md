# After the upgrade from 0.5.0, no consumer with `strays` could join

`operator/12`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** `check` passed, and the unchanged join raised "its cells differ". By then 0.5.0 could not open the folder
either.

**Cause.** 0.5.0 added the whole grid's mask to such a rank's registration, and 0.6.0 did not. The far holder compared
digests of the two.

**Fix.** If the digests differ, the holder compares what the rank gave (`has_same_cells`). It keeps the stored registration.

**Cost.** One decoding of two registrations at each join of such a rank. Other joins are as before.

**Test.** tests/runs/test_every_key.py resumes runs of 0.5.0 and 0.6.0 that have every key of an input, and compares each
frame with the release's own.
