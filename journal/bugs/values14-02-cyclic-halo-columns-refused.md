# Cyclic columns that were marked as halo were refused

`values14/02`

**Found by** an independent tester (a model) of values.

**How it showed.** Ranks gave their own corners, and marked the cyclic column at each end as halo. They were told that cell 0 belongs to no rank. 0.4.0 ran them rightly.

**Cause.** The fix of `clients9/07` sought an owner by index, and these copies have indices of their own.

**Fix.** That fix was undone. [The later one](clients9-07-unowned-halo-cells.md) compares corners too.

**Test.** `test_cyclic_columns_may_be_halos_with_indices_that_no_rank_owns`.
