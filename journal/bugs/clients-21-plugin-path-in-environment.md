# Reading a grid file set `HDF5_PLUGIN_PATH` in the model's environment

`clients/21`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The variable named the plugins of Python's netCDF4, which the model's own HDF5 would then load.

**Cause.** Importing netCDF4 sets it.

**Fix.** The import hook starts netCDF, which reads the variable once, and then puts back what the model had. Files that
need a plugin are still read.

**Cost.** None.

**Test.** `tests/bindings/test_the_models_process.py`,
`test_a_grid_file_that_needs_a_plugin_leaves_none_in_the_environment`.
