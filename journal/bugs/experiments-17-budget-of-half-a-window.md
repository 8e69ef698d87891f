# A new budget over a fraction counted part of a window

`experiments/17`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** `sent` was 3/5 of `received`.

**Cause.** The budget needs the sum of each field times the fraction, which the earlier puts had not been added to.

**Fix.** The edit is refused while a read that may still be made holds a saved put. Earlier reads are released, and cuts inside
their windows are dropped.

**Cost.** A lagged mean may never meet the condition, and then needs a new name.

**Test.** `test_a_budget_over_a_fraction_is_not_added_within_a_window` in tests/runs/test_edits_keep_every_read.py.
