# A producer that was started by hand held the job for ever

`jobs31/04`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** In a run with no end, it put on for nobody. It came from the fix of `tools30/09`.

**Cause.** Every put counted as work to wait for.

**Fix.** With no end, only reads of launched components' steps do.

**Cost.** None.

**Test.** `test_a_producer_that_puts_for_ever_holds_no_job`, in `tests/launch/test_started_by_hand.py`.
