# An archiver that gained an input on the same cells ended the job

`user/09`

**Found by** an independent tester (a model) who worked as a user would.

**How it showed.** Its join was refused, since only one of the two sources has an angle.

**Cause.** It took the source's whole grid for one input, and the bare cells for two.

**Fix.** As for `user/07`: of the sources' grids and their bare cells, it joins with the one that the run has stored.
That replaces the second join that was tried for runs of 0.3.0.

**Cost.** One more question to the coordinator at the start.

**Test.** `tests/apps/test_gained_inputs.py`, `test_a_second_input_is_read_on_the_grid_of_the_first`.
