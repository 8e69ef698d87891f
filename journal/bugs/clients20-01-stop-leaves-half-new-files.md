# A Fortran `STOP` left half-new restart files

`clients20/01`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `gridlink run` exited with 0, and replaced only the partner's file.

**Cause.** Each command's status was taken for its outcome.

**Fix.** [`psmile/04`](psmile-04-abort-with-0-counts-as-finished.md)'s covers a model that has joined. For one that has
not, each model has a mark until its `oasis_terminate`, and a mark that is left fails the job.

**Cost.** None.

**Test.** `test_a_model_that_stops_with_0_fails_the_job_and_no_file_changes`, in `tests/oasis/test_ends_of_jobs.py`.
