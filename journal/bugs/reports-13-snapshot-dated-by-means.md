# A snapshot took the time of the file's means

`reports/13`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** An XIOS snapshot with `time_instant` came half a period early.

**Cause.** The dimension's coordinate was preferred to the one that the variable names.

**Fix.** The variable's own is used. If the two are over a record apart, one is stale, as after a shift of only one, and
the file is refused.

**Cost.** That refusal, and a second axis is read.

**Test.** tests/bindings/test_forcing_dates.py.
