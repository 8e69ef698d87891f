# A threshold hid the data's sum

`standins51/01`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of
[the fix for masks](clients50-01-a-masks-sum-made-a-total.md).

**How it showed.** After `cdo mul -gtc,1 -settime,00:00:00 -daysum r.nc -settime,00:00:00 -daysum r.nc`, daily rain was put every 6 hours.

**Cause.** A file took the comparison's place, so the data's sum seemed to be another operand's.

**Fix.** `mul` of a comparison is a mask, and is left out of the command with it, as `ifthen` is.

**Cost.** None.

**Test.** A case of `test_its_totals_are_known_without_bounds_too`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
