# A rewind to a new cut loses the month's mean (open)

`parts9/04`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** Checkpoints went from every 10 days to every 4, and the run was rewound to day 12, which the archiver had read before that edit.
January got a warning and no file. Its days are all there.

**Cause.** Totals are copied only at the cuts that the run file has when the read is made.

**Fix.** None was built. Rebuilding the totals from the days gives other bits, since files hold rounded values and fractions, and the days may have been
moved away. A copy at every read would take three times the archive's room for as long as a checkpoint interval.

**Test.** tests/known_issues/test_months.py, which is expected to fail.
