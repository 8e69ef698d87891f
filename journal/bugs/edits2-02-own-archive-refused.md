# An archiver with checkpoints refused its own archive

`edits2/02`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** After a rewind and an edit of `normalize`, or after its files were compressed, it took them for
another run's, for good.

**Cause.** A read at a cut can hold only earlier puts, so its file stays, but a consumer with checkpoints makes it
again. Any other bytes in the file then counted as another history.

**Fix.** Such a read is not compared. For other reads, a file whose bytes differ is opened with netCDF, and only other
values count. A file that was compressed with loss has other values, so each rank also notes a digest of what it gave each file, and
a read with that digest is the same. Files of 0.4.0 or of other ranks have none, and are still refused, with no read lost.

**Cost.** One more read of a file whose bytes differ. Eight bytes for each read and rank.

**Test.** tests/apps/test_what_an_edit_inherits.py,
`test_the_read_at_a_cut_keeps_its_file_though_an_edit_changes_its_values` and
`test_a_file_that_was_compressed_is_not_taken_for_another_runs`.
