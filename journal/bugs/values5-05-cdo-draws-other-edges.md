# A total lost what CDO's map did not link

`values5/05`

**Found by** an independent tester (a model) of values and files.

**How it showed.** Through `cdo gencon` between a curvilinear and a rectilinear grid, an extensive field lost 0.4% of its sum.
Among 19 pairs of grids with real maps of CDO 2.1.1, the worst loss was 4.4%, from narrow strips to cells of 10°.

**Cause.** The fix of `values4/02` weighed the map's links by the grids' own overlaps. CDO takes a curvilinear cell's edges for
parallels if its corners line up, and Gridlink takes great circles. So some overlaps had no link, and some links no overlap.

**Fix.** Such a field takes only the map's masks. Its weights are all the grids' own overlaps, for which the planner now asks.
All those pairs then give the very values that a run without a map gives.

**The same mistake elsewhere.** Three more things were made from the links' overlaps, and now use the same function:
the fractions of any field through a `fracarea` map of CDO or a `FRACNNEI` map, and the first order of a second-order map for
`weight_by` and for merges. A cell in the open sea had the fraction 0.994, or was missing if it lay between the two edges.
A total through `FRACNNEI`, which mixed the grids' fractions with the map's areas, goes by it too.

**Tried first: shares from the file alone.** That would need no other producer ranks. But the file does not hold them. CDO states
every source's fraction as 1 and its area as the sum of its overlaps, and gives no corners for a regular source. Under `fracarea`
it states 1 for a target on a rim too, so overlaps worked out from the file were up to 22 times their source's area.
Scaling each source's linked overlaps to its whole fails for a source that overlaps none of the targets that it is linked to.

**Cost.** The planner fetches the cells near a shard as well as the linked ones, and reads the map's weights a few more times.
A run that 0.4.0 began may now need other producer ranks, and is then treated as in `values2/01`.

**Tests.** `test_a_total_is_kept_though_cdo_draws_the_edges_of_cells_otherwise` and
`test_a_cell_is_wholly_covered_though_cdo_draws_the_edges_of_cells_otherwise`.
