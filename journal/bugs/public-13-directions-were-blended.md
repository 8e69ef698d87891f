# Maps and means blended directions

A lead of the tester of `public`.

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 350 and 10 degrees gave 180.

**Cause.** Only `between` knew a direction by its standard name.

**Fix.** Its default method is `nearest`. The run file is refused if its input has a mean or sum, a map or another
method. A method that the field itself names stands.

**Cost.** A stored run with such a field sees an edit of its method. One that averages it, as `gridlink archive` does by
default, must leave it out.

**Test.** tests/runs/test_directions.py.

**What failed.** The plan refused rows with several sources, which spared equal grids
(paths/directions-refused-by-the-plan.patch). But by then steps were saved, and those keep their method after an edit.
So the remedy did not work, and the run was stranded.
