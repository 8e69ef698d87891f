# `to_xarray` called turned vectors eastward

`clients6/05`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A frame on a turned grid was saved as the next run's `initial`, and its wind was turned a second time.

**Cause.** The Dataset had the producer's standard names, which speak of the producer's axes.

**Fix.** A vector's components are named x and y if the consumer's grid has an angle, and else eastward and northward. The archiver's table of CF's names serves both.

**Cost.** A name that is not in that table has its word replaced, and may then not be CF's. With no name, `initial` would fall back on the run file's.

**Test.** `test_a_dataset_names_a_vector_by_the_axes_that_it_was_turned_to`.
