# `to_xarray` called turned vectors eastward

`clients6/05`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A frame on a turned grid was saved as the next run's `initial`, and its wind was turned a second time.

**Cause.** The Dataset had the producer's standard names, which speak of the producer's axes.

**Fix.** A vector's components are named x and y if the consumer's grid has an angle, and else eastward and northward. The archiver's table of CF's names serves both.

**Cost.** A name that is not in that table has its word replaced, and may then not be CF's. With no name, `initial` would fall back on the run file's.

**Test.** `test_a_dataset_names_a_vector_by_the_axes_that_it_was_turned_to`.

**The long name.** That first fix left `long_name = "Eastward wind"`, which is what a plot shows. Where the standard name changes, a long name is now
made from the new one, as in an archive (`test_a_long_name_is_kept_only_while_its_standard_name_is`). A field with no standard name keeps
its long name: free text, such as "zonal", does not say which axes it means.
