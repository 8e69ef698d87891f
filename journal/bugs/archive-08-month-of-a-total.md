# The monthly mean of a total kept no sum

`archive/08`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** 26.9 m³/s on a coarse grid, where the days averaged 19.6.

**Cause.** Each day was weighted by its fraction, though a total already lacks its invalid sources.

**Fix.** An extensive field's month is the plain mean of its days. The totals say by which formula they were begun. A month that 0.6.0 began is
counted anew from its files; if that cannot be done, it is finished by the old formula, so that no month mixes the two.

**Cost.** Such months change their values.

**Test.** `test_the_month_of_an_extensive_field_is_the_plain_mean_of_its_days` in tests/apps/test_archive_follows_the_present_history.py.
