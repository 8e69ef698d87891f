# A shard that 0.4.0 never planned takes today's weights alone

`stored/03`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** A job of 0.4.0 ended when one rank had made a read, and the other's shard was still planning. The first had
got 25.71, and after the upgrade the second got 26. To stop there, 0.4.0 was patched not to store that plan.

**Cause.** There are no old weights for that shard to keep.

**Fix.** Only 0.4.0 can end that read with its weights. So the first start after the upgrade is refused before it changes anything, if
a planned shard has other weights today and has made a read that an unplanned one has not, or would have to keep its weights. One
more job with 0.4.0 then gave the second rank 25.71, and after the upgrade both got 26 for the next read. A plan that was right goes on.

Without a shared folder no launcher sees all the shards. There the unplanned shard reports to the coordinator like the rest, and
all gets of the input are refused. Each machine's folder keeps its format until every input has changed over, so the earlier release
can still open it. By hand, 0.4.0 then gave the second rank 25.71, and the next job 26 to both. Its producer had to join first.

**Cost.** The first start reads each shard's log once more. A plan with regrid workers is taken to differ.

**Test.** `tests/runs/test_half_planned_by_0_4_0.py`, and `tests/known_issues/test_gains_and_upgrades.py`.
