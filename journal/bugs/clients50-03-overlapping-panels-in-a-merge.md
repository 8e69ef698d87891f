# Overlapping panels counted twice in a merge (partly open)

`clients50/03`

**Found by** an independent tester (a model) of the clients and connectors. It came from [the fix of a region's edge](methods-10-interpolation-in-a-merge.md).

**How it showed.** A producer's two panels overlapped, as on a Yin-Yang grid, so it was merged through an interpolating map. A flux of 100 arrived as 200 in the overlap.

**Cause.** A part's share was the sum of its sources' overlaps with the cell, which counts a place once for each panel.

**Fix.** A target whose sources overlap each other is cut into about 256 parts, and none counts for more than itself. A cell that is wholly covered gets 1.
Two overlapping halves of published grids gave every cell of four others 1 to 5e-14, and the shares of two grids with no overlaps stayed to 2e-12.

**Rejected, on paper.** Only capping the share at 1 would count a cell whole if both panels cover the same half of it. A refusal would stop runs that 0.6.0 served.

**Still open.** A part that has both a rim and an overlap still counts too much, so such a cell's fraction may be about 0.03 too high. 0.6.0 gave it 1. An exact answer needs the
union of the sources' polygons, which the clipper cannot make, and which was not built. It has an expected failure in tests/known_issues/test_blends_and_shares.py.

**Cost.** Planning such a part clips its polygon sources against each other: 0.2 s for 65,000. Overlapping halves of a globe took 2.8 s for 10,000 targets. Both are local times on a busy machine.
These weights belong to a revision that no release has stored.

**Test.** `test_a_place_that_two_panels_cover_counts_once` in tests/plan/test_merges_through_maps.py, which was seen to fail without the fix.
