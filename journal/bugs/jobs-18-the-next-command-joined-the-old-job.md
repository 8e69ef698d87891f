# A machine's next command joined the job that was stopping

`jobs/18`

**Found by** an independent tester (a model) of jobs.

**How it showed.** One machine was paused over a job's end. Another's next command exited with 1.

**Cause.** The seeds stay for up to 10 s, and admitted it.

**Fix.** A stopping coordinator hangs up on a new command from a machine that has heard of the end. Its broker tries
again.

**Cost.** None known.

**Test.** `test_a_machines_next_command_is_kept_out_of_the_job_that_is_stopping`, in
tests/cluster/test_seats_and_stops.py.

**What failed.** The first fix knew only of the stop that its own coordinator had made, and the script still failed. It
held once a coordinator that is elected as the seeds leave went by the record too.
