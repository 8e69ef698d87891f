# The measured angle of POP's polar cell was off by 90°

`values/09`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** With `angle = true` on SCRIP's POP grid, a flow along the rows crossed them in the cell that holds
the pole.

**Cause.** That cell's centre is the mean of its corners' degrees, and lies outside it. `_by_corners` chose the pair of
edges that best fitted the step to the next centre, which was sideways.

**Fix.** A cell round a pole is measured from its centroid, if its centre is elsewhere. The first try used centroids only
to choose the pair of edges. That mended the polar cell, but the test showed its two neighbours in the row to be off by up
to 61°, since they are measured through its centre.

**Cost.** None to speak of.

**Test.** `tests/grids/test_files_that_only_look_alike.py`, on a stereographic lattice whose rows' direction is known,
with the pole at several places in its cell.

All files in the published set were read with 0.4.0 and with the fixes of `values/01`, `08`, `09` and `11`: as they are,
and with each of `angle = true`, `mask = false` and `bounds = false`. Of 168 readings, only this grid's with `angle =
true` differs, in that cell and three others of its row, by 0.2° to 15° in those.
