# Kept means were copied before the puts

`lines/08`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** After one crash, 400 MB of totals held a put until `NotSaved`.

**Cause.** As [`size/02`](size-02-means-outlast-lost.md).

**Fix.** Each holder tells the other which totals it has made (`Folded`), and only the rest are copied first. `protocol/backlog.m` checks
that. [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** As `size/02`.

**Test.** `tests/simulator/test_lenders_and_totals.py`.
