# A close dropped unread steps, though no put followed it

`known/01`, `experiments/03`, `core1/04`

**Found by** the independent testers (models) of the known faults, of experiments and of the core.

**How it showed.** A consumer that closed more than `max_behind` behind lost all its unread steps. That came of a
lowered `max_behind`, an interrupted get, or SIGTERM during a merged get.

**Cause.** `FlowControl` took any saved put past the rank's limit to have ended its subscription.

**Fix.** Only a put that it has let through for a closed rank does. That needs no record: after a failover the steps are
kept until the next such put. Credit now also waits for the word by which a get says that it has returned, and an
interrupted get takes its read back by the log (`core3/02`). A rank with no segment has no such word, and a failover
loses it, so there one more put may still go through.

**What failed.** That part was first taken to have no fix, since a signal can come after the cursor has gone. But
credit need not follow the cursor.

**Cost.** If the cursor overtakes the return, near looks again after 2, 8 and 32 ms, and then at each tick.

**Test.** `tests/runs/test_closes_under_a_supervisor.py`, `test_only_a_put_after_the_close_ends_a_subscription`, and
`test_a_get_that_is_interrupted_at_its_end_lets_no_held_put_through`.

**The rest: built, and not kept.** Whatever a get sends, a signal can still follow. So without the word, only a later call or the rank's progress
thread can say that it has returned. In the trial, a rank with no segment kept the word in its own memory, and the thread sent the cursor once it was set.
The bug's test passed. But a rank that was killed just after its get had returned was offered that read again, in 10 runs of 10 on real brokers, against
none of 10 with the code that stands. A repeated read is worse than one step more in memory, with nothing lost.

**Not built.** To wait for a later call holds a producer for as long as its consumer computes, and for ever if the two also wait for each other outside
Gridlink. To send the cursor at once, and the thread's word after it, needs a second replicated message for each read, and a rule for a rank that dies between the two.

**Built since, and not kept (`K49`).** Such a rank now sends receipts, so [a patch](../paths/credit-only-by-receipts.patch) gives credit only by those.
But the progress thread needs the GIL. A rank that kept it after its get, as a Fortran extension in a barrier does, then held its producer: the patch's
test passes without it, and fails with it. That is worse than one step more in memory.
