# Monthly means crashed a run that starts in year 1

`clients1/25`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `ValueError: year zero requested`.

**Cause.** `month_around` added 1 to the year -1.

**Fix.** It finds the next month by adding days.

**Cost.** None.

**Test.** `tests/apps/test_archive_names.py`.
