# Overlapping panels counted twice in a merge

`clients50/03`, `values51/04`

**Found by** an independent tester (a model) of the clients and connectors. It came from [the fix of a region's edge](methods-10-interpolation-in-a-merge.md).

**How it showed.** A producer's two panels overlapped, as on a Yin-Yang grid, so it was merged through an interpolating map. A flux of 100 arrived as 200 in the overlap.

**Cause.** A part's share was the sum of its sources' overlaps with the cell, which counts a place once for each panel.

**A first fix failed.** It cut each target into about 256 parts, and let none count for more than itself. Its developer took the error for about 0.03, having tried one rim in a cell.
An independent tester (a model) of the change found that it is 0.03 for each shore: six fjords gave 0.575 for 0.4. It also indexed all sources anew for each 256 targets.

**Fix.** In a target whose sources overlap each other, each counts only outside the larger ones. Those are cut out of it exactly (regrid/remainders.py), and the convex pieces that are left go
to the usual clipper. The smaller cell is the one that is cut, so that a nest of 900 cells does not cut one cell 900 times. Only the target's own sources cut, so its share has the same bits in every shard.

Sources that share under 0.1% of the smaller one still count as not overlapping, as they do for conservative weights. With that allowance set to 1e-9, about 700 random cases were compared with Shapely's
unions: turned and nested lattices, concave cells, boxes across the seam, and poles. All agreed to 1e-8, but for one that was off by 1.4e-4, where five cells were so close to others that they counted as repeats.
With the allowance, the worst of 600 was 4e-4.

**Rejected, on paper.** Only capping the share at 1 would count a cell whole if both panels cover the same half of it. A refusal would stop runs that 0.6.0 served.
Shapely is planar, and would be a new dependency. Adding and subtracting intersections doubles the work with each further panel.

**Cost.** Planning such a part clips its polygon sources against each other: 0.2 s for 65,000. For a 0.25° Yin-Yang grid and a 0.25° lattice the union takes 15 s, where the first fix took 118 s.
The first get took 19 s; the tester had 5 s under 0.6.0. These are single local times on a busy machine. Planning has its own threads: with `timeouts.lost = 3` that get was right, and no broker logged a warning.
These weights belong to a revision that no release has stored.

**Tests.** `test_a_place_that_two_panels_cover_counts_once` in tests/plan/test_merges_through_maps.py was seen to fail without a fix, and all of tests/regrid/test_union.py with the first one.
