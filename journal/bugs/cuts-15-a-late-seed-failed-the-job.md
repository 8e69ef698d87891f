# A seed that came back as the job ended failed it

`cuts/15`

**Found by** an independent tester (a model) of checkpoints and rewinds.

**How it showed.** Every machine exited with 1: "the seed m0 has not rejoined etcd".

**Cause.** Only the stop's first stage gave a voter time to rejoin.

**Fix.** The second does too.

**Cost.** None known.

**Test.** `test_a_finished_job_waits_for_a_late_voter_and_does_not_fail_for_it`, in
tests/cluster/test_seats_and_stops.py.
