# A model's grid replaced the user's masks

`psmile/01`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** `oasis_write_mask` replaced a corrected mask in `masks.nc`, through a link into the input folder.

**Cause.** `write_grids` stored every variable, whether or not the file had it.

**Fix.** Only what a file lacks is added. If the model's values differ from the file's, a line says so.

**Cost.** After a change of grid the old files must be removed, as under OASIS.

**Test.** `test_a_model_adds_to_the_grid_files_only_what_they_lack`, in `tests/oasis/test_habits_of_models.py`. It
passes under OASIS3-MCT 5.2 too.
