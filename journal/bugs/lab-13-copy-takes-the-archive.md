# A copied ensemble member wrote into the control's archive

`lab/13`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** The control's files had the member's values, and the control was refused.

**Cause.** Any run with the same token could go on where the archive ended, for the sake of restored backups.

**Fix.** The archive notes where its run's folder is. Another run is refused while that folder is there, or beside it under another name. For an
archive of 0.6.0, it is sought beside the copy.

**Cost.** A backup that is restored beside its original needs another `--out`, or the original removed.

**Test.** `test_a_copy_gets_the_archive_only_once_its_original_is_gone` in tests/apps/test_archive_fences_replaced_ranks.py.
