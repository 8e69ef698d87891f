# With run.begin, an initial file with a record for each read was refused

`reports/07`, `connectors/09`

**Found by** an independent tester (a model) of the values that users are given, and another.

**How it showed.** The error asked for 26 records where there were two early reads.

**Cause.** They were counted from time 0.

**Fix.** They are counted from `run.begin`.

**Cost.** A file that was padded to the wrong count is now refused.

**Test.** `tests/bindings/test_initial.py`, `test_early_reads_are_counted_from_the_runs_beginning`.
