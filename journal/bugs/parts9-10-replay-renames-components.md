# A replay called turned components eastward

`parts9/10`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** An edit removed `vectors`, and the recording went on. In its replay, `to_xarray` named the earlier frames `eastward_wind`, not `x_wind`.

**Cause.** A recording has one run file for all its frames.

**Fix.** It is refused an edit of `vectors` that changes a standard name on the model's grid. Others go on as before.

**Cost.** Such an edit needs another folder.

**A wrong guess.** A removed `fill` seemed to spoil earlier budgets in the same way. A refusal was built, and undone, since the budgets stayed right without it through three edits.

**Test.** `test_nor_with_a_vector_that_would_rename_its_earlier_frames`.
