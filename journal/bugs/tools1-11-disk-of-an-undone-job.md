# A disk of a job that a restore had undone was served

`tools1/11`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A backup was restored and run on. A broker then returned with its disk from the undone job, and both
holders took those steps.

**Cause.** A restored run counts the same generations and epochs again, so the undone disk merely looked newer.

**Fix.** A placement notes a random number for each of its last eight generations, and each record on disk has the
current one. A disk with a number that the records lack is refused, and left as it is.

**Cost.** About 100 bytes in each placement. Disks that 0.4.0 wrote have no number.

**Test.** `test_a_disk_of_a_job_that_a_restored_backup_has_undone_is_refused`, in the simulator.
