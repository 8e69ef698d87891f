# Under `together`, a job still failed if a rank crashed just after another had left

`cuts51/02`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. The fix of `cuts43/06` had missed it, and 0.6.0 has it too.

**How it showed.** A reader's rank detached, took a checkpoint and exited. Its peer was killed once. After the rewind the first one's get raised `StepReleased`, and the job failed.

**Cause.** At every rewind the supervisor forgot which ranks had finished, even those whose detach still stood at that cut.

**Fix.** It remembers those that are still detached. If the coordinator cannot be asked, it forgets all, as before.

**Cost.** One more question to the coordinator at a rewind, if a rank has finished. It also spread `cuts52/01` to `together`.

**Test.** tests/runs/test_a_crash_just_after_a_rank_has_left.py now runs under both recoveries. I saw its first story fail under `together` without the fix.
No test shows that a rank is forgotten once its detach is taken back.
