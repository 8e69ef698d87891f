# A threshold hid the data's sum

`standins51/01`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of
[the fix for masks](clients50-01-a-masks-sum-made-a-total.md).

**How it showed.** After `cdo mul -gtc,1 -settime,00:00:00 -daysum r.nc -settime,00:00:00 -daysum r.nc`, daily rain was put every 6 hours.

**Cause.** A file took the comparison's place, so the data's sum seemed to be another operand's.

**Fix.** A comparison that a `mul` has followed is left out, with no file in its place. Any other stays.

**Wrong guess.** Dropping only a `mul` right before it. That missed a mask that was remapped (`standins52/02`), and the flags of
`gtc,60 -daysum` were still blended (`standins52/06`). Each has a case in the same file of tests.

**Cost.** None.

**Test.** A case of `test_its_totals_are_known_without_bounds_too`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
