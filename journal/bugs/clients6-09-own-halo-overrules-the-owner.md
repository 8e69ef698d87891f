# A rank's own halo overruled its cell

`clients6/09`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model in latitude bands left its periodic halo's mask true and its angle 0. The -999 of a land cell arrived as data, and a column's vectors were not turned.

**Cause.** `Grid.polygons` chose among a cell's copies before `join` said which was the halo. 0.4.0 took the first, and the fix of `values/16` the first unmasked one.

**Fix.** The grid keeps the copies, and the registration takes the owned one. If they differ and the join does not say which that is, it is refused.
Copies that differ only by rounding or a full turn are left as they were, so such a run's registration keeps its bytes.

**Found on the way.** With the real 0.4.0, a run that was begun with differing copies could not be joined again, and with a masked halo that had been so
since `values/16`. Such a run now keeps its grid and warns, as one does whose grid file is read otherwise.

**Cost.** A rank that gives differing copies must join with the same `cells` and a `halo`. If a run of 0.4.0 did not, it resumes once the later copies are made like the first.

**Tests.** `test_a_ranks_own_halo_does_not_overrule_the_cell_that_it_owns`, `tests/runs/test_own_halo_of_0_4_0.py`.
