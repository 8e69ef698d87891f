# A run fails if one rank of a reader with checkpoints detaches and exits

`cuts31/03`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it shows.** The other ranks read on, and they and their producers get `PeerLost`, which names the rank and the
checkpoint. Nothing is lost. 0.6.0 has this too.

**Cause.** A checkpoint is complete only once every rank has taken it, and reads are kept until then.

**Open.** No fix was built. If checkpoints did without that rank, a restart would give it a `restart_time` for which it has
no restart file, so ranks would need restart times of their own. The rank must stay for its checkpoints until all have
detached.

**Test.** `tests/known_issues/test_ranks_that_detach_alone.py`, an expected failure.
The simulator hangs at `--leaving --harsh` seeds 194, 212, 215 and 259, probably for this reason. They were not traced.
