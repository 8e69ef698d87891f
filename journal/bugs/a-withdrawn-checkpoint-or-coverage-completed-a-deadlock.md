# A withdrawn checkpoint, or a call of `coverage`, completed a deadlock

`core6/07`, `core6/09`

**Found by** an independent tester (a model) of the core.

**How it showed.** A consumer rank was killed and went on from `next_time`, while its sibling was only slow. The producer
got `Deadlock`. So did every model when one rank spent seconds in `coverage`, while its sibling waited in a get.

**Cause.** An overdue checkpoint was blamed on the ranks that lacked the earliest one begun, which the new life had
withdrawn and gone past. And a sibling's pull names all the shard's ranks as waiters, of which only those in `next_time`
were excused.

**Fix.** A checkpoint that some rank has gone past is not awaited. No question about an input waits for a put.

**Cost.** None.

**Test.** `tests/simulator/test_false_deadlocks.py`.
