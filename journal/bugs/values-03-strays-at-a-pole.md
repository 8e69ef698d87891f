# Strays arrived once in every cell of a row on a pole

`values/03`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** 1000 m3/s became 72,000.

**Cause.** Copies of a target cell were found by their centres, which all cells of that row share.

**Fix.** They are found by their corners, by the rule for all repeats: `Cells.originals`.

**Cost.** A search for repeats in the whole target, in place of one for nearest centres.

**Test.** `tests/plan/test_poles_bands_and_seams.py`, in a run's weights and in a map.
