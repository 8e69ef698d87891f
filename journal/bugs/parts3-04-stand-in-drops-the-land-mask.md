# One moving missing cell made a stand-in mask no land

`parts3/04`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** `coverage` was 1 over land, and a merge's `fill` number gave missing values there. Only unreleased code had it.

**Cause.** The fix of `user/02` masked nothing if no reader seemed to need a mask. It overlooked a merge's `fill`, and cannot know
who calls `coverage`.

**Fix.** That part is undone: cells that never have a value are masked, whoever reads them.

**Cost.** A later job whose ice reaches further begins twice, unless the grid has `mask = false` (`user/02`).

**Test.** `test_land_is_masked_though_another_missing_cell_moves` in `tests/bindings/test_stand_in_rejoins.py`.

**A second reading.** A developer (a model) who had not written the change found that it also removed the case `((1, 2), (0, 0))` from
`test_files_with_other_missing_cells_do_not_lock_it_out`. That case was right, so the test became weaker, not corrected. The expected failure of
`user/02` stands for it, but checks only the job's status.
