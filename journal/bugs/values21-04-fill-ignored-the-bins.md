# `SCRIPR`'s fill ignored the bins

`values21/04`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A target amid masked sources differed from OASIS's by up to 0.5, in a field of about 2. So it did in
0.6.0.

**Cause.** The fix of psmile/07 left the fill searching all unmasked sources.

**Fix.** `DISTWGT`, `GAUSWGT` and interpolation on a lattice fill from the target's bins, and from anywhere if those
have no unmasked source. In 15 maps that we compared with OASIS3-MCT 5.2's, only cells at 0° and at a seam still differ,
by up to 0.1 at 5°. The manual now has that figure.

**Cost.** The fill may come from further off than the nearest source, as in OASIS.

**Test.** tests/oasis/test_weights_of_odd_grids.py, `test_so_is_the_fill_of_a_target_amid_masked_sources`.
