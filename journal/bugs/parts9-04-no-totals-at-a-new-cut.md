# A rewind to a new cut lost the month's mean

`parts9/04`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** Checkpoints went from every 10 days to every 4, and the run was rewound to day 12, which the archiver had read before that edit.
January got a warning and no file. Its days were all there.

**Cause.** Totals are copied only at the cuts that the run file has when the read is made.

**Fix.** Where a rewind finds no copy, it makes one from the daily files. Each must match the digest that was noted as it was written. The totals now
also say since when their fields have meant the same, because a file does not, and that must be the month's beginning or earlier.

A copy at every read would give the same bits and need no files. We did not build it: every run with `--monthly` would pay up to three times the
archive's room for a checkpoint interval or two.

**Cost.** Files have fractions in single precision, so such a month may differ by that rounding from one that was never rewound. One rank reads
the month's files once for each rank's cells. The totals have one more member, which older ones may lack.

**Left.** The month still gets a warning and no file if one of those days is moved, changed, half written or by 0.4.0, or if the archiver's ranks or
fields have changed since the month began.

**Tests.** `tests/apps/test_archive_recounts_a_month.py`, and `tests/known_issues/test_months.py` for what is left.
