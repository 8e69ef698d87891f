# A CICE history file with no time lost its mask

`values/08`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** After `ncwa -a time`, all cells existed, and the model's zeros over land were coupled as sea. Release
0.3.0 read it rightly.

**Cause.** Any file with `ULON`, `ULAT` and `HTN` and no time passed for a grid file, whose only mask was `kmt`.

**Fix.** A file with data and no `kmt` is CF, as it is with its time dimension, and so is any for which `variable` is
given. The CICE reader also falls back on `tmask` and on missing data, for files that have lost their `coordinates`
attributes.

**Cost.** None.

**Test.** `tests/grids/test_files_that_only_look_alike.py`.

Keeping all such files in the CICE reader was considered, for its exact corners. But a history file has no `ULON` in
eliminated land blocks, and would give other cells than its twin with a time.
