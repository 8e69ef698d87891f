# A yearly cycle mixed calendars

`clients1/06`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Half a year came eight days early.

**Cause.** The files of a series were compared only in a run with no start.

**Fix.** They always are.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
