# A forcing file that was named as the grid lost values silently

`standins41/07`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** With `grid = "f.nc"` and `gridlink stand-in files f.nc`, a value in a record that the mask's sample had missed was
read as missing. The job exited with 0.

**Cause.** Such a grid's mask comes from the sample too, but puts were checked only on grids that the run file does not name.

**Fix.** One function, `is_masked_by_data`, says which grids the records mask, both for the sample and for the check.

**Cost.** One pass over each put on such a grid. A run that dropped such values now stops, and is told the remedies.

**Test.** tests/bindings/test_missed_records.py, the first. It was seen to fail without the fix.
