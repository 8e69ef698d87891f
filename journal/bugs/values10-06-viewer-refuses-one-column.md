# The viewer was refused its copy of a westward column

`values10/06`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A model joined with one column from 20° to 10° and its centre. The run's viewer then failed at every start.

**Cause.** The viewer copies a small grid's edges without its centres, so the fix of `clients9/13` refused them. The archiver could do the same.

**Fix.** Both take such edges as the model's join did.

**Cost.** None.

**Test.** `test_a_tools_copy_of_a_column_that_its_centre_settles_may_join`.
