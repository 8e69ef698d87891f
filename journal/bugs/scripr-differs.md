# `SCRIPR` weights differ from OASIS3-MCT's (open)

K25

**Found by** a developer (a model), in [comparing the two](../oasis.md).

**How it shows.** By up to 0.1 on coarse grids: at ties, seams, curved edges and a few cells of a reduced grid.

**Cause.** The weights are Gridlink's own. Its edges of curvilinear cells are great circles, where SCRIP's are straight in
longitude and latitude. OASIS leaves ties to rounding, and drops some cells at seams.

**Straight edges were built, and undone** ([the patch](../paths/straight-edges.patch)). The clipper needs convex cells, which these are not round a pole. So an
overlap was a signed sum over pairs of edges, each with a closed form. From a warped grid of 15°, the worst distance from OASIS's recorded values fell from 3.9e-3 to 1.7e-4.
The cause of the rest was not found. Making a map took two to nine times as long, timed locally on a busy machine.

Sixteen published grids were mapped to a lattice and to a cubed sphere. No weight was negative, and each source was delivered to 3e-11. That was taken for enough, wrongly.
By a pole, round-off in a corner's position can change its longitude by any amount, and a straight edge follows the longitude. Testers showed
[holes](values51-01-a-corner-short-of-a-pole.md) and then [doubled flux](values52-01-a-pole-on-a-rounded-edge.md) there, with no error. Both are far worse than a gap of 0.004,
so edges are great circles again. An existing `rmp_` file is used as it is.

**Ties and seams were tried, and not kept** ([the patch](../paths/ties-and-seams-as-in-oasis.patch)). Their three expected failures pass with it.

| Change | Why not |
| --- | --- |
| Rank neighbours by the formula in SCRIP's guide | OASIS has no one answer. Of 71 ties, 6 to 13 went another way when the same formula used fused multiply-adds, as a compiler may |
| Find no quadrangle in a seam across 0° | It copies a fault. A smooth field's worst error there rose from 0.003 to 0.042 |
| Take the four nearest from a reduced grid that runs north | The same: from 0.011 to 0.044 |

**Tests.** The expected failures for edges, ties and seams are in
tests/known_issues/test_ties_and_seams.py. They go by geometry, by the guides of SCRIP and OASIS, and by the missed seam that the comparison showed. They hold none of OASIS's results.
