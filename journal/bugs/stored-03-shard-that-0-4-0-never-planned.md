# A shard that 0.4.0 never planned takes today's weights alone

`stored/03`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** A job of 0.4.0 ended when one rank had made a read, and the other's shard was still planning. The first had
got 25.71, and after the upgrade the second got 26. To stop there, 0.4.0 was patched not to store that plan.

**Cause.** There are no old weights for that shard to keep.

**Fix.** Only 0.4.0 can end that read with its weights. So the first start after the upgrade is refused before it changes anything, if
a planned shard has other weights today and has made a read that an unplanned one has not, or would have to keep its weights. One
more job with 0.4.0 then gave the second rank 25.71, and after the upgrade both got 26 for the next read. A plan that was right goes on.

It is open without a shared folder. No launcher sees all the shards there, and by the time that the coordinator does, the folders
are in a format that 0.4.0 refuses.

**Cost.** The first start reads each shard's log once more. A plan with regrid workers is taken to differ.

**Test.** `tests/runs/test_half_planned_by_0_4_0.py`, and `tests/known_issues/test_gains_and_upgrades.py` for what is open.
