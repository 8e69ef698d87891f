# `check` passed another `--region` that changed only the mask

`cuts31/06`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** On a curvilinear grid the new region had the same rows and columns. The archiver's join then ended the job.

**Cause.** Only shapes and corners were compared.

**Fix.** Without `--remask`, a mask is refused if it is neither the one that joined nor the one that the old command would give
now. So a coast that has moved is not blamed on the command.

**Cost.** None.

**Test.** `test_so_is_a_region_that_masks_other_cells_of_the_same_rows_and_columns` in `tests/runs/test_grids_in_commands.py`.
