# One rank of ORCA2 took its part for a reduced grid

`values/11`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** Ranks that gave their own corners disagreed about `parallels`, and the run was refused. Release 0.3.0
ran it.

**Cause.** Any boxes in columns that do not line up counted as a reduced grid, though land lay between them.

**Fix.** A corner must lie part way along another cell's edge, which is what makes great circles leave gaps. A rank of a
listed grid may hold rows that lie apart, so there it is also enough that each row has cells of one width.

**Cost.** Two more sorts for a reduced grid. A rank that holds only rows that lie apart, of a reduced grid stored in two
dimensions, must give `parallels=True`.

**Test.** `tests/grids/test_files_that_only_look_alike.py`, which also cuts the published ORCA2 in many ways.
