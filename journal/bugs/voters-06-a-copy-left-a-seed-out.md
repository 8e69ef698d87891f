# In a copy, a seed that had missed a change of voters never heard of it

`voters/06`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** Each `down` of the copy waited 60 s, and failed.

**Cause.** The seating bore the original's identity, which the copy's brokers distrusted.

**Fix.** A broker passes a seating on under its own disk's identity.

**Cost.** None known.

**Test.** `test_a_copy_heeds_its_own_brokers_and_not_its_originals`, in tests/cluster/test_seating.py.
