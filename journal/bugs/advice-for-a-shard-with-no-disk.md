# `DataLost` advised a restart that could not help

`advice-for-a-shard-with-no-disk`

**Found by** a developer (a model), while fixing `tools6/06`.

**How it showed.** With both of a stored shard's disks gone, the error said to stop and start again, which gave the same error.

**Cause.** One text served for lost memory and for lost disks.

**Fix.** If no disk has anything to go back to, it says to put a data folder back, restore a backup or begin anew.

**Cost.** None.

**Test.** `test_with_both_disks_gone_the_advice_is_to_put_one_back`, in `tests/runs/test_old_disk_beside_a_bad_one.py`.
