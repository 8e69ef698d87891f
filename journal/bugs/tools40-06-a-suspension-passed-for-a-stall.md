# A suspension of the job passed for its reader's stall

`tools40/06`, in the fix of `tools30/09`.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every process was stopped for longer than `timeouts.stalled`, while `run` waited for a reader that was started by hand. On
waking it gave 0, and stopped the brokers under that reader.

**Cause.** The wait went by the monotonic clock.

**Fix.** The waits for such readers and for guests go by a `WakingClock`, on which a gap between two looks counts for 3 s at most.

**Cost.** None.

**Test.** `test_a_suspension_of_the_job_is_no_stall_of_its_reader`, in `tests/launch/test_started_by_hand.py`, which was seen to fail without the fix.
