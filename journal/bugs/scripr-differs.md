# `SCRIPR` weights differ from OASIS3-MCT's (partly open)

K25

**Found by** a developer (a model), in [comparing the two](../oasis.md).

**How it showed.** By up to 0.1 on coarse grids: at ties, seams, curved edges and a few cells of a reduced grid.

**Cause.** The weights are Gridlink's own. Its edges of curvilinear cells were great circles, where SCRIP's are straight in
longitude and latitude. OASIS leaves ties to rounding, and drops some cells at seams.

**Fix of the edges.** `SCRIPR CONSERV` now draws them as SCRIP does. The clipper needs convex cells, which these are not round a pole. So an
overlap is a signed sum over pairs of edges, each with a closed form. From a warped grid of 15°, the worst distance from OASIS's recorded values fell from 3.9e-3 to 1.7e-4.
The cause of the rest was not found.

Sixteen published grids were mapped to a lattice and to a cubed sphere. No weight was negative, and each source was delivered to 3e-11. By a pole
a straight edge may cross another. OASIS's weights are then absurd, so such a map keeps great circles throughout. None of the sixteen needed that.

**Cost.** Making such a map takes two to nine times as long, once for each `rmp_` file: 1.0 s in place of 0.1 s for 270,000 cells, timed locally on a busy machine. A cell by a pole
has SCRIP's area, which in those grids was 0.67 to 2.8 times that between great circles. Each OASIS job is a new run, and an existing `rmp_` file is used as it is, so no read mixes the two.

**Ties and seams were tried, and not kept** ([the patch](../paths/ties-and-seams-as-in-oasis.patch)). All three expected failures pass with it.

| Change | Why not |
| --- | --- |
| Rank neighbours by the formula in SCRIP's guide | OASIS has no one answer. Of 71 ties, 6 to 13 went another way when the same formula used fused multiply-adds, as a compiler may |
| Find no quadrangle in a seam across 0° | It copies a fault. A smooth field's worst error there rose from 0.003 to 0.042 |
| Take the four nearest from a reduced grid that runs north | The same: from 0.011 to 0.044 |

**Tests.** tests/oasis/test_straight_edges.py, whose first two were seen to fail without the fix. The expected failures in
tests/known_issues/test_ties_and_seams.py go by the guides of SCRIP and OASIS, and by the missed seam that the comparison showed. They hold none of OASIS's results.
