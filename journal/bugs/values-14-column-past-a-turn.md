# A column partly past a full turn lost part of its total

`values/14`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** With edges from 0 to 364, three sevenths of the last column's runoff arrived.

**Cause.** The weights cut that column at the turn, and totals used its whole area.

**Fix.** `Cells.source_area` is the area that counts, for totals, budgets, strays, the models' own areas, slopes and
written maps. Two cases have no right answer and are refused: a total from a column wholly past the turn that repeats no
other, and a total or budget on a target whose columns overlap.

**Cost.** None to speak of.

**Test.** `tests/plan/test_poles_bands_and_seams.py`.
