# A neighbour's halo replaced a rank's own cell

`values/16`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** Where two ranks that gave their own corners shared a broker, one lost its last column to the other's
masked halo, or got other bits.

**Cause.** `Cells.merge` kept the first copy of a cell, be it a halo.

**Fix.** `Cells.versions` keeps every copy that differs as a target of its own, so each rank gets what it would get
alone. The planner, the query, `coverage` and the footprint use it. The whole grid, and the search for repeats, take
each cell from its owner. Within one rank, an unmasked copy stands before a masked one.

**Cost.** One comparison of the shared cells, in planning.

**Test.** `tests/plan/test_halos_that_differ.py`.

Letting the owner's copy stand everywhere was not enough: a halo's own values would still depend on whether its owner
had the same broker. A rank that gives one of its own cells twice, both unmasked and with other corners, still has the
first.
