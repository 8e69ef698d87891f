# A failing `sstat` requeued a job whose script lived

`cuts51/01`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. The fix of `jobs41/07` had caused it.

**How it showed.** A run finished, and its script moved the folder and worked on. The first node's slurmd then paused for 40 s, with `lost = 6`. The job was requeued, and
would have begun the run anew. An `sstat` that failed at once did the same.

**Cause.** `sstat` prints its errors and exits with 0. The witness took its empty output for "no script".

**Fix.** An empty list counts only if `sstat` made no complaint, other than that there is no such step. Any other ends the count, and the witness begins anew.
In Slurm 22.05, a slurmd that has lost the script gives no output at all.

**Cost.** Where `sstat` always prints a warning, a quick reboot goes unnoticed, as before that fix.

**Test.** `test_so_does_one_that_has_moved_its_run_while_sstat_fails` in tests/launch/test_slurm_first_node.py, which I saw fail without the fix. Its `sstat` is a stand-in that fails at once.
