# A restore took back the valid days that a trial had only made again

**Found by** a developer (a model), with an independent tester's random sequences of jobs, rewinds and restores. It came from the fix of archive21/03.

**How it showed.** An archiver with checkpoints and a lag was backed up, rewound to that same time, and run on. After the backup was restored, its
last day was in `rewound/`, and the archive had a gap.

**Cause.** After a rewind, such an archiver makes its last reads again, though all their puts precede the cut. The trial's life signed for those too.

**Fix.** A life does not sign for a read that outlived a rewind, if its file was there when it began. Looking only at the read itself failed
for a lag of two days, since the first file that is published takes the later ones back.

**Cost.** None.

**Test.** `test_nor_do_they_leave_when_a_backup_undoes_that_rewind` in tests/apps/test_archive_files_moved_away.py, which was seen to fail without it.
