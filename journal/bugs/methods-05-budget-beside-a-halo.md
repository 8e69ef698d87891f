# A budget left out the column that a halo repeats

`methods/05`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** It reported 2.8% lost, though all had arrived.

**Cause.** The copy with the lowest index counted, even if nobody owned it.

**Fix.** Repeats are found among owned cells only, in plans and in reads from `initial`.

**Cost.** Planning a budget always asks the consumer's neighbouring shards for their cells, as `conserve` does.

**Test.** tests/runs/test_values_of_methods.py, `test_a_budget_counts_the_column_that_a_halo_repeats`.

**What is left.** A replay on several ranks still goes by the lowest index, since its ranks do not know each
other's halos. That is open, and no fix was tried: a recording would have to store them.
tests/known_issues/test_replays_and_totals.py shows it.
