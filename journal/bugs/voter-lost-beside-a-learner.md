# A job waited `timeouts.stalled` for a quorum that it had lost

**How it showed.** A seed was still a learner when one of the two voters was lost. The other was the coordinator, and the job idled.

**Cause.** The coordinator counted two seeds' brokers, and so took the silence of its records for a stalled disk.

**Fix.** It counts only those that voted when two last did. Their present votes would not do, since nobody votes in a stall.

**Test.** `test_a_job_that_loses_a_voter_beside_a_learner_says_so_and_the_next_goes_on`.

A job no longer begins with a learner: see [jobs/17](jobs-17-a-loss-as-a-job-resumed.md).
