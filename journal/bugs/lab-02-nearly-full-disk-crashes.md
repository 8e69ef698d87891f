# A disk that another writer filled crashed the archiver

`lab/02`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** As archive/02.

**Cause.** As archive/02.

**Fix.** See archive-02-full-disk-crashes.md.

**Cost.** The run waits a few hundred KiB before the disk is quite full.

**Test.** `test_compressing_waits_for_room` in tests/apps/test_archive_on_a_small_disk.py.
