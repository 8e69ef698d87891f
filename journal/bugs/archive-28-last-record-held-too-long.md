# The last held record was put once more

`archive/28`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** Four months on three monthly totals got 1, 2, 3, 3.

**Cause.** The span included the last upper bound.

**Fix.** A held record ends just before it, also for the default `--until`.

**Cost.** A run that relied on that put needs one more record.

**Test.** tests/bindings/test_totals_and_means.py, `test_the_last_record_is_not_held_past_its_bounds`.
