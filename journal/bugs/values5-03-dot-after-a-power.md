# A dot after a power was read as a decimal point

`values5/03`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** `kg/(m^2.3h)` was converted ten times too large.

**Cause.** A dot was a product only after a letter, a bracket or a negative power, so this had a factor of 0.3.

**Fix.** After a marked power, a dot before a count and its unit is a product, as UDUNITS has it after `^`. Any other
power with a dot, as in `m2.3h` or `m^1.5s-1`, is like an unknown word: it must cancel, or the conversion is refused.

**Cost.** `kg.m-2.5d-1` must be written with a space.

**Test.** tests/config/test_dots_in_units.py.
