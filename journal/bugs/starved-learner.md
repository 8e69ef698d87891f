# A slow member of etcd was replaced again and again

`starved-learner`

**Found by** `tests/cluster/test_founder_dies.py`, once, at a load near 100.

**How it showed.** After `recover`, a seed that rejoined as a learner never served.

**Cause.** A member that does not serve within 20 s is erased and replaced, and its successor had the same 20 s for the same work.
The calls that promote it and look at it had 0.5 s each. An etcd that takes 24 s to start gives the same endless round.

**Fix.** Each such replacement doubles these times, up to 32-fold and 4 s. They go back once the member serves.

**Cost.** A member that hangs twice in a row is replaced later the second time.

**Test.** `tests/cluster/test_starved_member.py`.
