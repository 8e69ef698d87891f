# A close of the last job ended a stream in the next

`jobs/15`

**Found by** an independent tester (a model) of jobs. It was known as K70.

**How it showed.** After a power cut, plain brokers followed a `--share` job. A reader got `EndOfStream`, and exited
with 0 after 8 of 16 reads.

**Cause.** Nothing said that a job had begun.

**Fix.** Each `gridlink broker` command has a random name, which its broker's restarts keep. A cold start with only new
ones voids the old closes. So does `up`, even if `run.lock` was removed.

**Cost.** If every machine's command is started again in mid-job, a rank that had closed is waited for.

**Test.** `test_plain_brokers_after_a_power_cut_know_neither_the_old_end_nor_the_old_close`, in
tests/launch/test_jobs_are_told_apart.py.
