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

**What is left.** A map that extrapolates only along a coast, or moves under 3% of any cell, gets the integral that
`conservative` would give, as the manual says. So what it moves is deleted. That is open, and no further fix was tried.
tests/known_issues/test_replays_and_totals.py shows it.

**Weighed.** Aiming at all the linked sources' integral. That is wrong for a regional or masked target, whose rim's
sources are linked but mostly lie outside it.
