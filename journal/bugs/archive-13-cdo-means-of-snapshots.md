# CDO's means of snapshots were held half a month late

`archive/13`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** 30 of 90 days had the month before's mean.

**Cause.** CDO leaves them the label `time: point`, and those were held from their stamps.

**Fix.** Such a record is held from its lower bound, unless it is dated at its upper. If CDO's history ends in a mean,
the record is one, under `linear` too.

**Cost.** Such runs get other values.

**Test.** tests/bindings/test_totals_and_means.py, `test_cdos_means_keep_the_label_of_their_snapshots`.
