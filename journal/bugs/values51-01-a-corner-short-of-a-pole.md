# `SCRIPR CONSERV` left holes at a pole

`values51/01`

**Found by** an independent tester (a model) of the change to straight edges, of which it was a regression.

**How it showed.** A rotated globe put 280 everywhere, and 178 polar cells of a 1° grid got 0. One copy of the source's pole had the
latitude 89.99999999999999.

**Cause.** Only a corner at exactly 90° was taken for the pole. Any other kept its longitude, which means nothing there and differs
between neighbours, so edges slanted to it and left gaps. The tests' grids were rounded.

**Fix.** A corner within single precision of a pole is put on it.

**Cost.** None.

**Test.** `test_a_corner_that_round_off_leaves_short_of_a_pole_is_on_it`, in tests/oasis/test_straight_edges.py. It was seen to fail
without the fix.
