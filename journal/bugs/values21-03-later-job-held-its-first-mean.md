# A later job held its first mean

`values21/03`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** Without January's file, 1 to 14 February had February's mean: 280 K for 275.3.

**Cause.** It came from the fix of lab/07. A series counted as whole from its first lower bound, though until the first
middle it depends on the record before.

**Fix.** Unless the files reach back to the run's start, a put before that middle is refused, before any is made.

**Cost.** A later job that interpolates means needs one more record.

**Test.** tests/bindings/test_stand_in_in_a_chain.py, `test_and_that_of_the_mean_before_if_it_interpolates`.
