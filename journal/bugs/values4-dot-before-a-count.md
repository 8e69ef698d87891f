# `mm.6h-1` was converted 3.6 times too large

A lead of the tester of `values4`.

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** It became 0.6 mm an hour, and not a sixth. `K.100m-1` was ten times too large.

**Cause.** A dot was taken for a product only before a letter or a bracket. UDUNITS read the rest as `.6`.

**Fix.** It is also a product after a unit, a bracket or a negative power. After other digits it stays a decimal point, as in `PM2.5`.

**Cost.** None.

**Test.** tests/config/test_dots_in_units.py.
