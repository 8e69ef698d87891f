# A field that was not read renamed an archived field's levels

`archive/06`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** `level_3` became `level_3_2`, which ended a Zarr job.

**Cause.** Axes were numbered over the output's present fields.

**Fix.** An axis keeps the name under which it was first archived, in `levels.json`, and a new axis gets the next free one.

**Cost.** An archive of 0.6.0 has no such note until its next job.

**Test.** `test_a_field_that_is_not_read_renames_no_levels` in tests/apps/test_archive_keeps_its_meaning.py.
