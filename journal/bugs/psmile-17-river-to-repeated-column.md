# `LOCCUNIF` gave half of a river to a repeated column

`psmile/17`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** The grid's own cells got 4 of 8.

**Cause.** The search took all unmasked targets.

**Fix.** It takes one for each centre. Two maps with repeated columns agree with 5.2's.

**Cost.** None.

**Test.** `test_a_repeated_column_takes_no_share_of_a_river`, in `tests/oasis/test_weights_of_odd_grids.py`.
