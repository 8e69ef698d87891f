# A copy of a run that had just been restored took its archive

`links51/02`

**Found by** an independent tester (a model) of run folders, copies and archives. 0.6.0 has it too.

**How it showed.** A backup was restored in its run's place, and copied before it had started. The copy wrote into the run's outside archive in silence, and the run was then refused it.

**Cause.** An archive's owner was known by its recorded inode, which a restored folder lacks until it starts. If ext4 gave it the same one, it was found by luck,
until the fix of [`tools50/04`](tools50-04-a-spare-backup-passed-for-the-original.md) heeded the inode's generation in every search.

**Fix.** A folder with the owner's nonce, at the path that it records, is the owner whatever its inode: it would start as that run.
A folder with another name and the recorded inode, but another generation, was not renamed: it becomes a run of its own.
The first attempt lacked that, and failed where the copy was given the freed inode. The generation now rules out an original only for a folder that is itself in the run's place.

**What is left.** If the restored folder has another inode, a copy of it on another file system keeps the `run_id`, so the first of the two to write has the archive.
The same two folders result if a run is moved there and a copy is put in its old place. Then the far one is the run, and must keep its archive.

**Cost.** None in a run that has written its archive before.

**Tests.** `test_nor_with_that_of_a_backup_that_is_restored_and_has_yet_to_start`, in tests/apps/test_archive_jobs.py, and
`test_a_backup_that_is_restored_with_its_old_inode_is_the_original_of_its_copies`, in tests/launch/test_folders_name_their_run.py, and the test before it. All were seen to fail without the fix.
What is left has an expected failure in tests/known_issues/test_copied_experiments.py.

**Later.** With the [seal](../sealed-folders.md), any other folder of the run at the recorded path is the original.
