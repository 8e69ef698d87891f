# The last rank's copy of a whole grid replaced the root's

`psmile/05`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** A mask that only rank 0 had filled was written with no land.

**Cause.** Each rank's copy overwrote the one before.

**Fix.** Only the copy of the coupling ranks' root counts, and the first model's. Sizes are checked only for arrays that
are used.

**Cost.** None.

**Test.** `test_a_whole_grid_is_that_of_the_first_models_root`, in `tests/oasis/test_habits_of_models.py`. It passes
under OASIS3-MCT 5.2 too.
