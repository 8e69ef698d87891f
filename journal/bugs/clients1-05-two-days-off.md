# Forcing was two days off in a run from year 1

`clients1/05`

**Found by** an independent tester (a model) of the clients.

**How it showed.** 10 January read 8.

**Cause.** Seconds since the run's start were counted in the file's calendar.

**Fix.** They count from 1970 in the file's, and from the start to 1970 in the run's.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
