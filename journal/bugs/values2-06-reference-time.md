# A forecast's initial time overruled the time axis

`values2/06`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** Each record arrived six hours early, dated by `reftime`.

**Cause.** The fix of `reports/13` preferred any listed time coordinate with no `standard_name`.

**Fix.** A listed coordinate overrules the axis only if its `standard_name` is `time`, or it has none and is called
`time_instant`, `time_centered` or `valid_time`; and never if its name or `long_name` speaks of a reference, initial,
analysis or base time.

**Cost.** None.

**Test.** tests/bindings/test_forecasts_and_means.py.
