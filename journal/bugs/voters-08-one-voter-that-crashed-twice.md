# One machine that failed twice ended the quorum

`voters/08`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** A moved voter's broker restarted, and its machine died a second later.

**Cause.** Its member came back on a new port. All three members then restarted, and a sound one could be chosen to
erase its disk.

**Fix.** A voter keeps its member's port in voters.json, for as long as the seeds are the same. And [a sound third disk
resumes](jobs-17-a-loss-as-a-job-resumed.md).

**Cost.** None known.

**Test.** `test_a_voter_that_restarts_keeps_its_port_and_counts_as_later_whatever_its_clock`, in
tests/cluster/test_seating.py.
