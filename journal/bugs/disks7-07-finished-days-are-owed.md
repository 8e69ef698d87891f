# A new archive was owed days that the old one had

`disks7/07`

**Found by** an independent tester (a model) of the fixes to disks and backups.

**How it showed.** A power cut set one of the archiver's ranks back. With a new `--out` it raised `DataLost` for days that were whole in the old folder.

**Cause.** A read was owed to the new folder unless an earlier one had a draft of it. A finished file did not count.

**Fix.** It counts if it has this rank's values. A file's name alone might be another history's.

**Cost.** That file is read.

**Test.** `test_a_new_folder_is_not_owed_days_that_the_old_one_has_whole`.
