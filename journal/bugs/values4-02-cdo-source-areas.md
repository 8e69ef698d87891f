# Totals were shared out by CDO's false source areas

`values4/02`, `values4/03`, `values4/06`

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** Through a map of `cdo gencon`, an extensive field lost part of its sum to a target with a halo, and from
a regional source. A regional target's rim got up to 100 times its due.

**Cause.** Shares were divided by the map's `src_grid_area`. CDO writes a sum of overlaps there, not the cell's area.

**Fix.** An extensive field takes only the links of a conservative map of CDO. Their overlaps and the areas are the grids' own.

**Cost.** The overlaps are computed when the plan is made. What falls on masked targets is now lost, as with any other
map; CDO's areas had moved it to the rest of the source's targets.

**Test.** `test_a_total_is_not_shared_by_the_source_areas_that_cdo_states`.
