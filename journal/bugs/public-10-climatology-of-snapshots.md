# A climatology of snapshots was refused

`public/10`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** It was told to give the `--cycle` that it had.

**Cause.** Each instant became a year.

**Fix.** It keeps its length of 0, by the rule of `public/09`.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_climatology_of_snapshots`.
