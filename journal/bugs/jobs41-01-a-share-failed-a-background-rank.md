# A share failed a rank that its script had started in the background

`jobs41/01`, caused by the fix of `tools30/01`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** Under `--share` the job gave 1 at once, though other machines' models still ran. 0.6.0 gave 0.

**Cause.** "After the last task" meant this machine's last.

**Fix.** A share waits `timeouts.lost` for the join, and says so. Its machine is not finished meanwhile.

**Cost.** A hidden crash before a join takes that long to fail a job of shares.

**Test.** `test_a_rank_that_its_script_has_left_behind_has_lost_to_join`, in `tests/launch/test_every_shared_job_ends.py`. It was seen to fail without the fix.
