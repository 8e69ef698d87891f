# Frozen lakes passed for zeros over land

A lead of the tester of `values2`.

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A sea surface temperature in degC was refused if many cells were exactly 0 in one winter record.

**Cause.** The fix of `clients1/01` looks at records all through the series, each by itself.

**Fix.** For a temperature that is not in kelvin, a cell does not count if it has another value in one of five records
spread over the same file. Left: a file in which many cells never thaw is refused. Other files are no evidence, since
one of them may have its land filled in.

**Cost.** Up to five more reads, only of a file that would be refused.

**Test.** tests/bindings/test_forecasts_and_means.py.
