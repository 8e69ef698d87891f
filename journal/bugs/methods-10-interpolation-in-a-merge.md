# A merge took an interpolation's rows for shares of area

A lead of the tester of `methods`.

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** A part with a bilinear map from a masked grid was accepted, though that method is refused.

**Cause.** Its rows sum to 1, so a cell that is half sea left nothing for the land's `rest`.

**Fix.** The plan refuses a map that names such a method and masks any source.

**Cost.** None to speak of.

**Test.** tests/plan/test_merges_through_maps.py.

**A region's edge** (`values31/10`, by an independent tester (a model) of that fix). A region with no mask, whose edge cut a
cell, still counted for the whole of it. Now each row of such a map is scaled to the share of its cell that the sources overlap.
A cell that they overlap, but whose centre is past their rim, has no row in CDO's bilinear map. It takes its conservative mean.
Rows that were right to 1e-6 keep their bits.

That costs the overlaps when the plan is made. A part no longer reaches past its grid by an extrapolating map: the merge's
`fill = "nearest"` does that. In a stored run, every part that has a map is planned again, and changes over as
[directions do](../directions.md). The refusal of masked sources stays, since such a map may be meant to move a flux
from land to sea, and would now deliver none.

Tests: tests/runs/test_regions_in_merges.py, and `test_its_values_stay_the_maps_on_any_split`. Both were seen to fail without the fix.
