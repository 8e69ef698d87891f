# The archive of a merge had 29-hour days

`reports/10`

**Found by** an independent tester (a model) of the values that users are given.

**How it showed.** With a six-hourly part listed before an hourly one, a daily mean's bounds were -5 h to 24 h.

**Cause.** `bounds` added the first part's period to the longest part's span.

**Fix.** It takes the bounds of each part with a time reduction, and joins them.

**Cost.** Such an archive's later files have other, right, names.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_merges_days_have_24_hours_whichever_part_is_listed_first`.
