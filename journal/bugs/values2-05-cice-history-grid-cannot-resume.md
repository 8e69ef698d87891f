# A run on a CICE history file could not resume

`values2/05`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A join with `mask = "tmask"` was refused with "there are 2 grids".

**Cause.** The fix of `values/08` sent the file to the CF reader, and `join` tried the grid of 0.4.0 only if the new
reading succeeded.

**Fix.** If the CF reader refuses such a file and its mask is given or is `tmask`, the CICE reader takes it. Any other
file of a run file that is now refused is read as 0.4.0 did, and taken if the run has that digest.

**Cost.** None for a file that is read at once.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote.

**What is left.** A model that itself calls `Grid.from_file` on such a file with no known mask is refused before it
names its run. `format="cice", mask=False` gives it the grid of 0.4.0.
