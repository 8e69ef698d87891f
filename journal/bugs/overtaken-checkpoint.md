# A checkpoint that later calls overtook

**Symptom.** A model called `checkpoint(t, wait=False)` while its shard's backlog was being copied, and then a get timed out. The
checkpoint was never saved, and its receipt, the next checkpoint and `close` waited for ever.

**Cause.** Far holds checkpoints during the copy. It took the cancelling of any later call for that of the checkpoint, which was true
while a rank always waited. For the same reason, a checkpoint counted as proof that the rank's last get had returned, even a later one.

**Fix.** The checkpoint says whether its rank goes on. If so it is never cancelled, and vouches only for reads before its time.

**Why it was missed.** The simulator tried slow copies and unawaited checkpoints only apart.

**Tests.** The last two of `tests/simulator/test_unawaited_checkpoints.py`.
