# A second-order map spoiled a merge

`values2/04`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** Under `normalize = "cell"`, two uniform fluxes of 100 merged to other values along an ice edge.

**Cause.** The fix of `reports/12` made values with the signed weights, and fractions with their sizes. So a value was
no longer fraction times value, and the rest made up the wrong share.

**Fix.** That fix is narrowed. A field with `weight_by`, and any part of a merge, takes the map's links as first order,
which conserves and agrees with its fraction. Extensive fields keep the signed weights.

**Cost.** Those fields lose the second order.

**Test.** `tests/plan/test_maps_keep_their_word.py`.

**A later fix.** An extensive part of a merge is of first order too, in the grids' own areas, so the `rest` makes up the
right share. Test: `test_an_extensive_part_of_a_merge_agrees_with_its_fraction`.

**The rest.** Outside merges, an extensive field or an unweighted one under `"cell"` kept its total, but beside an absent
source it was not its fraction times a mean. Signed fractions would agree, but could lie below 0 or above 1. Now the first
is always of first order, and the second is refused there. See `reports/12`.
