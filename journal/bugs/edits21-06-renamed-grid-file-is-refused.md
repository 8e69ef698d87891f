# With `--region`, an archiver's grid file was refused under another path

`edits21/06`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** `run` said that it had another grid. It came from the fix of `lab/04`: 0.6.0 went on.

**Cause.** The whole file's shape was compared with that of the region which had joined.

**Fix.** The region is cut out first, by the archiver's own function.

**Cost.** None.

**Test.** `test_an_archivers_region_is_known_by_its_cells` in tests/runs/test_what_an_edit_leaves_alone.py.
