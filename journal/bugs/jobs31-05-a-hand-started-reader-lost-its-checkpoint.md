# A reader that was started by hand was cut off before its checkpoint

`jobs31/05`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** It took 16 s to write its restart file, and the brokers stopped after 10.

**Cause.** The fix of `tools30/09` counted only steps as work.

**Fix.** A component with checkpoints is given `timeouts.stalled`. One that is gone with steps unread is named.

**Cost.** That wait, if it never closes.

**Test.** `test_a_job_waits_for_a_checkpoint_after_the_last_read`, in `tests/launch/test_started_by_hand.py`.
