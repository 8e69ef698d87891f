# An added field gave a series two axes of levels

`public/04`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** A Zarr job failed, and netCDF files no longer opened as one series.

**Cause.** As archive/06.

**Fix.** An axis keeps the name under which it was first archived, in `levels.json`, and a new axis gets the next free one.

**Cost.** As archive/06.

**Test.** `test_a_field_that_is_not_read_renames_no_levels` in tests/apps/test_archive_keeps_its_meaning.py.
