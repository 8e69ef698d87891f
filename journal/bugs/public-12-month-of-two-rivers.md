# Two rivers' month was no mean of their days

`public/12`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 166.7, where the days averaged 150.

**Cause.** Each day was weighted by its fraction, though a total already lacks its invalid sources.

**Fix.** An extensive field's month is the plain mean of its days. The totals say by which formula they were begun. A month that 0.6.0 began is
counted anew from its files; if that cannot be done, it is finished by the old formula, so that no month mixes the two.

**Cost.** Such months change their values.

**Test.** `test_the_month_of_an_extensive_field_is_the_plain_mean_of_its_days` in tests/apps/test_archive_follows_the_present_history.py.
