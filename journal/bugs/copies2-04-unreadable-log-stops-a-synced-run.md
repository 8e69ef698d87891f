# One unreadable log stopped a synced run after a power cut

`copies2/04`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** `join` raised `NotSaved` and advised `drain --lost`, which was refused since that broker answered.

**Cause.** After the fix of `storage/12`, a broker with an `UNREAD` log counted as away for ever, and a synced shard
that was not closed waits for both disks.

**Fix.** Once the coordinator has run for half of `timeouts.lost`, such a log is taken as a damaged one is, if the other
holder is back with a usable, undamaged copy. That has every acknowledged put.

**Cost.** That wait. This fix let [an old disk](copies2-04-old-disk-beside-an-unreadable-one.md) pass for the whole shard.

**Test.** `test_after_a_power_cut_a_synced_shard_goes_on_without_a_log_that_is_never_read`. Its first version gave up
before the wait was over.

**Why it was not undone.** Waiting for ever would be safe against that second fault, but one bad disk would then stop a
run that 0.4.0 resumed. 0.4.0 took the old disk too.
