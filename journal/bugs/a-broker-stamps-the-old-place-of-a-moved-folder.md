# A broker stamped its disk in the old place of a folder that had just moved

**Found by** a run of the archive's tests under load, in which `test_a_run_folder_that_is_moved_is_not_made_anew_for_the_archive` failed once.

**How it showed.** A live run's folder was renamed. `data/b0/stamp.json`, and nothing else, then appeared in its old place.

**Cause.** A broker looks at its stamp now and then. The folder moved after it had seen that its disk was there, and before it read the stamp. So the
disk seemed to have none, and writing one made any folders that were missing.

**Fix.** It reads first. And no look can rule out a move just after it, so those who write in a live run's folder never make that folder: `make_folder`
and `secure_folder` stop at `within`.

**The same mistake elsewhere.** A broker that was starting made `locks/`, and an etcd that was started again made its own folder. Neither looked first. Logs, notes
of lives and of Slurm's nodes, and an archive's passes, signs and spare totals had a short window. One is left: a recorded rank makes its recording's
folder as it joins, just after it has read the run's token.

**Cost.** None, but one more sync when etcd is started.

**Test.** tests/launch/test_moved_folders_are_not_made_anew.py. All nine cases were seen to fail without the fix.
