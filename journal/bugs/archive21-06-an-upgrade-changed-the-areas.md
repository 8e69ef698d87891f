# The upgrade changed `cell_area` in mid-series

`archive21/06`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fix that put
a model's areas on its own sphere.

**How it showed.** With a grid file's `radius` and `areas = "model"`, a Zarr store ended, and netCDF files no longer
combined.

**Cause.** The new radius was applied to a series that had been begun on the default sphere.

**Fix.** A new series is marked as being on its own sphere. One without the mark stays on the default, which its
`comment` names.

**Cost.** Such a series' areas differ from the model's by the square of the ratio of the radii.

**Test.** `test_a_series_stays_on_the_sphere_that_it_was_begun_on` in tests/apps/test_archive_keeps_its_meaning.py.
