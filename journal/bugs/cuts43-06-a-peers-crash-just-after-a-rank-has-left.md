# A job failed if a reader's rank crashed just after another had left

`cuts43/06`

**Found by** an independent tester (a model) of the fixes to ranks that leave. 0.6.0 has it too.

**How it showed.** A rank detached, took a checkpoint and closed. Another crashed within two checkpoints. Both restarted, the first one's get
raised `StepReleased`, and the job failed. Nothing was lost, and the next job finished.

**Cause.** The supervisor did without such a rank only at its first try, or once checkpoints had left it behind. The group's restart counts as a try.

**Fix.** It also does if that rank has finished once since the run last went back: its command gave 0, and the coordinator has accepted that.
That covered only `recover = "alone"`. Under `"together"` the crash itself sends the run back: see `cuts51/02`.

**Not chosen.** To count only a rank's own crashes as tries. A rank that the group's restart ended in its last work would then pass for finished. That job still fails
if the same supervisor saw the crash. After a crash on another machine it gave 0, and it still does once checkpoints have left the rank behind: see `cuts52/02`.

**Cost.** None.

**Test.** tests/runs/test_a_crash_just_after_a_rank_has_left.py. I saw its first test fail without the fix. The expected failure that it replaces did not wait for the
rank's exit, and so could meet either case. Each now has a test.
