# An OASIS model that aborted with the code 0 counted as finished

`psmile/04`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** `MPI_Abort(comm, 0)` in the last period gave the status 0, and replaced only the partner's restart
file.

**Cause.** `gridlink run` went by each `mpirun`'s status.

**Fix.** The supervisor names its OASIS models when it has exits judged. A rank of theirs that has not closed, which
`oasis_terminate` and `MPI_Finalize` do, has crashed.

**Cost.** None beyond `jobs/14`'s.

**Test.** `test_a_component_that_must_close_has_crashed_if_it_does_not`, in
`tests/launch/test_what_counts_as_finished.py`.

**What failed.** `jobs/14`'s rule alone missed it, since an OASIS run has no `run.end`.
