# Two seeds with old disks took a checkpoint back

`known/05`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** One seed had been away, and one came from a backup. They started without the third, and the model
could not restart.

**Cause.** The same as for [`known/02`](known-02-recover-loses-checkpoints.md): nothing told the new coordinator what
it had forgotten.

**Fix.** The same. If the two have missed a `down`, the later disks are refused and left as they are.

**Cost.** As there.

**Test.** `test_seeds_that_have_forgotten_checkpoints_are_told_by_the_disks`.
