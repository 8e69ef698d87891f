# `conserve` deleted what a runoff map had moved

`methods/08`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** None of the runoff arrived, with no error.

**Cause.** `conserve` aims at the integral over the overlaps, and land and sea have none.

**Fix.** The run file is refused if the map shows that it moves flux: by a fraction over 1, by a link between cells that
lie apart, by its method, or because most of its linked sources and targets lie on unlinked cells of the other grid.
Strays that fill no coarse cell show none of these. So the plan also refuses a conservative map that covers 3% more of a
cell than the grids overlap. The remedy is to remove `conserve`.

**Cost.** A map whose rows sum to over 1 only by sloppiness can no longer be conserved. `check` reads such an input's
map once more.

**Test.** tests/plan/test_conserve_after_routing.py.

**The rest: under 3% of a cell.** A lower threshold would refuse the sloppy maps that `conserve` is for. So the plan now
also looks at each source of which the map brings more than overlaps. If the map delivers exactly all of it, though its
linked targets leave more of it uncovered than a bulging or rounded edge explains, it is refused. Errors do not add up to
exactly 1, so none has to be allowed for. It costs planning two more passes over such a map. Tests:
`test_the_least_that_a_map_moves_is_refused`, and against too wide a rule `test_a_maps_own_errors_are_corrected_and_not_refused`.

A map with no corners, or one that delivers a stray only in part, still has only the rule of 3%. An interpolation that
extrapolates along a coast gets the integral that `conservative` would give, which is what `conserve` is asked for.

**Weighed.** Aiming at all the linked sources' integral. That is wrong for a regional or masked target, whose rim's
sources are linked but mostly lie outside it.

The rule of 3% is gone, and what it left is ended: see [stating strays](../stating-strays.md).

**An attempt at both, not kept** ([the patch](../paths/strays-by-the-runs-corners.patch)). The run's corners stood in for a map's, and a source was
refused if more of it arrived than its targets cover. Both expected failures then passed, and so did the other tests of `conserve`. But two maps that move
nothing were refused, and they are what `conserve` is for:

- One whose weights err by up to 1%, from a 0.5° grid to a coast that halves its cells. An error that delivers 0.505 of a source is the same number as a stray of 0.005.
- One with no corners, made for a coast that lies 0.004° from the run's. It has the same centres and weights as a map that moves that strip.
