# After a restore, a month that was read whole had no mean

`archive/07`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** "No mean for 2030-02, read only in part".

**Cause.** Totals that were ahead were kept while the reads agreed, and then had nothing to go back to.

**Fix.** They go back at once: to a copy, to the month's start, or to a count of the month's files. A file is counted only if it has the digest of
what was read, in the present meaning. Later monthly files move to `rewound/`.

**Cost.** One more small synced write for each read under `--monthly`. Not timed. A recount has fractions in single precision.

**Test.** `test_months_are_made_again_after_a_backup_whose_totals_are_long_gone` in tests/apps/test_archive_follows_the_present_history.py.
