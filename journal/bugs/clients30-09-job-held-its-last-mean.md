# A job held its last mean

`clients30/09`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Without March's file, the second half of February had February's mean, unlike in one long job.

**Cause.** The fix of values21/03 looked only at the beginning of the files.

**Fix.** If `run.end` lies past the files, a put after the last mean's middle is refused, before any is made.

**Cost.** Such a job needs one more record.

**Test.** tests/bindings/test_totals_and_means.py, `test_the_last_mean_stands_alone_only_where_the_run_ends`.

**What cannot be told.** A job with no later `run.end` is just like a whole run that ends with its files.
