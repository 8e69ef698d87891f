# A maximum through a second-order map had a fraction over 1

A lead of the tester of `values4`.

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** Where sources were valid in different puts of a window, fractions reached 1.08, and some cells were missing.

**Cause.** An extreme keeps its negative weights if each source was valid at any put. Its fraction applied them to the
unequal counts, and so could pass 1 or 0.

**Fix.** In such a row every source takes the mean count, by the positive weights. The value does not depend on it.

**Cost.** A few more passes over those rows, for `min` and `max` only.

**Test.** `test_an_extreme_through_negative_weights_has_a_fraction_that_is_a_share`.
