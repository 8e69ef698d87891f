# `down` succeeded with a shard on one disk

`launch/03`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** After one disk was replaced, `up && down` exited with 0 before the second copy was made. The next
lost disk took all 80 steps.

**Cause.** Until a new job's first epoch is active, a placement names the last job's lives. `Stopping` saw none of them
alive, did not wait, and took a shard with no copies for safe if an earlier job had saved it.

**Fix.** `Stopping` waits for the shard's first epoch, and for a copy under way as if it moved 1 MB/s. It then counts
only the disks that brokers report in this stop, and names a shard with one or none.

**Cost.** `down` right after `up` waits for the brokers to read their disks. It fails if both holders of a saved shard
are absent.

**Test.** The first two tests of `tests/simulator/test_stop_needs_evidence.py`.
