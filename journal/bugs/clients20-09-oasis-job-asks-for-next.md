# An OASIS job asked for a next one, which was refused

`clients20/09`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Near the time limit it exited with 75, and advised a shorter `checkpoint_every`.

**Cause.** `gridlink run` passed on the status of a job that can resume.

**Fix.** It fails, and says how to repeat the job.

**Cost.** None. A job that Slurm itself requeues is still refused by name.

**Test.** `test_a_job_that_is_out_of_time_does_not_ask_for_a_next_one`, in `tests/oasis/test_under_slurm.py`.
