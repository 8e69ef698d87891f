# A replaced archiver woke, and wrote old totals

`archive/27`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** The next job had no mean for January.

**Cause.** Nothing fenced the saving of totals.

**Fix.** Each life reaches the folder through a pass that its successor removes: see ../fencing-files.md.

**Cost.** As archive/20.

**Test.** `test_nor_does_it_write_old_totals_over_the_months` in tests/apps/test_archive_fences_replaced_ranks.py.
