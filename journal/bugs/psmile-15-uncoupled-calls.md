# An uncoupled component's calls ended the job

`psmile/15`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Its get was refused, and its `oasis_terminate` ended MPI.

**Cause.** Only `oasis_enddef` knew of `coupled=.false.`.

**Fix.** Its definitions, puts, gets and `oasis_terminate` do nothing.

**Cost.** It must call `MPI_Finalize` itself, as under OASIS.

**Test.** `test_an_uncoupled_components_calls_do_nothing`, in `tests/oasis/test_habits_of_models.py`. It passes under
OASIS3-MCT 5.2 too.
