# A backup in its original's old place spoke for it

`jobs32/04`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** After `mv m0 exp/control; cp -a exp/control m0` and a start of the original, `down` or `detach` on
`m0` acted on the live run. `down` did so in 0.6.0 too. So did a copy on another file system, with its original out of sight.

**Cause.** A greeting asked the question that a start asks: is this a copy, or the run itself, moved or restored? That needs
the original to be found.

**Fix.** A greeting need not know. Every start records the folder's inode, so one with another inode has started no broker that
runs now, and `is_unstarted` says so. The inode is believed only on file systems that give every client the same one. Through
FUSE or SMB the search for the original still decides, or a live run's own folder could be shut out.

A rank that was started together with the broker of a restored folder would have kept that greeting for good. It now looks
again at each dial.

**Cost.** A machine's folder that was restored, or moved to another file system, must start its broker before commands for it
reach the other machines.

**Test.** `test_commands_for_a_backup_leave_its_renamed_original_alone` and the test after it, in
`tests/launch/test_folders_name_their_run.py`. The two new cases of the first, and the second, were seen to fail without the fix.
