# A merge summed its map's rows again and again

**Found by** an independent tester (a model) of the clients. It was a regression since 0.6.0.

**How it showed.** A merge with a `patch` map of 15 million links took 27 s to its first frame, against 17 s in 0.6.0, in one run on a
loaded machine.

**Cause.** Whether a map interpolates is decided by the sums of all its rows. Planning asked for each query of cells, and twice for
each set of weights.

**Fix.** Each process keeps the answer for that version of the file. The refusal of coasts asks only if the map masks a source.

**Cost.** None. The tester's run was not timed again.

**Test.** `test_a_maps_rows_are_summed_once_until_it_changes`, in tests/plan/test_merges_through_maps.py. It was seen to fail without
the fix.
