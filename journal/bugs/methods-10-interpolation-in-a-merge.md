# A merge took an interpolation's rows for shares of area

A lead of the tester of `methods`.

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** A part with a bilinear map from a masked grid was accepted, though that method is refused.

**Cause.** Its rows sum to 1, so a cell that is half sea left nothing for the land's `rest`.

**Fix.** The plan refuses a map that names such a method and masks any source.

**Cost.** None to speak of.

**Test.** tests/plan/test_merges_through_maps.py.

**Open** (`values31/10`). A region with no mask, whose edge cuts a cell, still counts as the whole cell. Refusing every
interpolating map would stop the merges whose sources cover whole cells, which are right. Telling them apart needs the
grids' overlaps, which was not tried. The expected failure is in tests/known_issues/test_blends_and_shares.py.
