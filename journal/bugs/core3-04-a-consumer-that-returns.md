# A consumer that came back caused a false deadlock, or lost its steps

`core3/04`, `core3/05`

**Found by** an independent tester (a model) of the core.

**How it showed.** A consumer with checkpoints closed, lost its subscription, and joined again. A slow rank of it then
gave the producer `Deadlock`. If it closed again before a checkpoint, its unread steps went at once.

**Cause.** Credit counted such a consumer's intervals from where it had come back. The diagnosis of waits, and the end
of a subscription, still counted them from its old checkpoint.

**Fix.** `FlowControl._kept_from` is the one rule. A wait's report says whether the put is held for a checkpoint.

**Cost.** None.

**Test.** `tests/runs/test_a_consumer_that_returns.py`.
