# Another `--region` with no `--grid` passed `check`, and ended the job

`edits21/07`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** The archiver's join failed, as in 0.6.0.

**Cause.** The fix of `lab/04` heeded a region only with a size.

**Fix.** Without `--grid`, the region is cut out of the source's stored grid. That also notices a `--grid` that was
taken out of an archiver's command.

**Cost.** None.

**Test.** `test_an_archivers_region_is_known_by_its_cells` in tests/runs/test_what_an_edit_leaves_alone.py.
