# The archiver took a file that was moved away for one that was never written

`parts9/01`, `parts9/06`, `parts9/07`

**Found by** an independent tester (a model) of the ready-made components.

| Name | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 01 | After a restore, all days were 1 and their month 48.9 | Only files were compared, and the totals pass over reads that they have reached | Such a read refuses the folder if its digest differs |
| 06 | A job wrote the last job's last day again, after an edit with other values, and `mv` then replaced the good file | The repeated read was written whenever its file was out of sight | Each series notes the last file that it finished, and that one is not repeated |
| 07 | `DataLost` for a finished file, after a power cut or with ranks at different reads | Only some ranks wrote it again | A file up to that note is marked as rewritten, unless its digest differs, and may be dropped |

The note is signed with the rank's life, so a restored backup does not believe it. A rewind sets it back. The digest alone was rejected for 06:
it is noted before the write, so a crash between the two would have lost the day.

**Cost.** Digests are now synced, and each finished file has one more small synced write.

**A second fix of 01.** Days that 0.4.0 or another number of ranks wrote have no digest, and the totals cannot give one day back. So a new read
that is already counted, and has no file, draft or digest, refuses the folder. A model that repeats its values is refused too.

**Left.** Without the note, 06 stays: in the first job after 0.4.0, or if `.gridlink/` was moved too. That read may then never have been written.

**Tests.** tests/apps/test_archive_files_moved_away.py, the last in tests/apps/test_archive_meanings.py, and tests/apps/test_archive_months_of_earlier_releases.py.

**Since 0.6.0.** The archiver does not go back after a clean close, so a moved last day stays away (`parts9/06`).
