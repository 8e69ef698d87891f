# A second lost disk, beside a learner, left no coordinator

`power/03`

**Found by** an independent tester (a model) of power cuts and lost disks.

**How it showed.** One seed was rejoining when another lost its disk. `recover` timed out.

**Cause.** The emptied seed saw two trusted members, took them for a quorum, and would not follow the founder. One of
the two was a learner.

**Fix.** If it cannot rejoin, it follows the founder whoever else is trusted. `_place_beside` still lets only one empty
disk vote.

**Cost.** None.

**Test.** `tests/cluster/test_second_loss_beside_a_learner.py`.
