# A killed job's end outlived it

`jobs/16`

**Found by** an independent tester (a model) of jobs.

**How it showed.** After a `--for` job was killed, the next one's model stopped at that job's end with 0, or ran past a
lowered `run.end`.

**Cause.** Only a stop cleared the job's record.

**Fix.** [A new job](jobs-15-an-old-close-ended-a-stream.md) clears it too.

**Cost.** The next `--for` counts from the last cut, and not from where the killed job began.

**Test.** `test_plain_brokers_after_a_power_cut_know_neither_the_old_end_nor_the_old_close`, in
tests/launch/test_jobs_are_told_apart.py.
