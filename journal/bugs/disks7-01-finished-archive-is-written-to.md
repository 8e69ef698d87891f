# A finished archive that had become read-only stopped the archiver

`disks7/01`

**Found by** an independent tester (a model) of the fixes to disks and backups.

**How it showed.** With a new `--out` and other ranks, every rank failed with "Read-only file system" for the old folder. No release had it.

**Cause.** The notes of compared files passed for drafts, so each job opened writers on that folder.

**Fix.** Only a folder with a draft gets writers. The notes are still read.

**Cost.** None.

**Test.** `test_a_folder_whose_files_are_all_finished_is_left_untouched`.
