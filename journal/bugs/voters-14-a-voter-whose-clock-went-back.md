# A voter whose clock went back could not be reached

`voters/14`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** It restarted an hour behind, and was elected. Every call failed.

**Cause.** A voter's addresses were ordered by its wall clock.

**Fix.** voters.json counts its lives. A running voter that hears of a later life of its own disk counts past it.

**Cost.** None known.

**Test.** `test_a_voter_that_restarts_keeps_its_port_and_counts_as_later_whatever_its_clock`, in
tests/cluster/test_seating.py.
