# The new checks of xarray puts refused sound ones

`values10/04`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** Level numbers were refused where the run file had sigmas, and so were pixel centres with the units `1`.

**Cause.** The fix of `clients9/04` took any two coordinates with no dimension for one kind. That of `clients9/03` took no heed of an axis's units.

**Fix.** Levels in the units `1` are not compared if either side has whole numbers. An `x` or `y` in other units than degrees is not compared with the grid's centres.

**Cost.** A put of other numbered levels than the run file's is taken, as in 0.4.0.

**Tests.** `test_numbers_of_levels_are_not_taken_for_their_values`, `test_a_ranks_part_of_a_reversed_or_shifted_axis_is_refused`.
