# `SCRIPR CONSERV` left holes at a pole

`values51/01`

**Found by** an independent tester (a model) of the change to straight edges, of which it was a regression.

**How it showed.** A rotated globe put 280 everywhere, and 178 polar cells of a 1° grid got 0. One copy of the source's pole had the
latitude 89.99999999999999.

**Cause.** Only a corner at exactly 90° was taken for the pole. Any other kept its longitude, which means nothing there and differs
between neighbours, so edges slanted to it and left gaps. The tests' grids were rounded.

**Fix.** Straight edges [are undone](scripr-differs.md). A first mend put a corner within single precision of a pole on it. That cured this case,
but not [the next](values52-01-a-pole-on-a-rounded-edge.md).

**Cost.** Edges differ from OASIS's again, as in 0.6.0.

**Test.** `test_a_corner_that_is_short_of_a_pole_leaves_no_hole`, in tests/oasis/test_corners_by_a_pole.py. It was seen to fail
with straight edges as they were first built.
