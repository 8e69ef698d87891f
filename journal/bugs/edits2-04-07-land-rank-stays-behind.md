# A rank over land left the last days of a job half written

`edits2/04`, `edits2/07`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** A guest archiver lacked the last days and their month. So did a component whose next job had another
`--out`. Every process exited with 0.

**Cause.** A rank without sources holds no step and follows by polling, up to 2 s behind. When the run stopped, or on
SIGTERM, it left at once.

**Fix.** Before it goes, it writes its cells of every file that the others have begun. Its last read gives the values, so
this needs no read from a broker. Such a rank catches SIGTERM, never in the middle of a write, and then dies of it as
before. Writing ahead instead would have left drafts of days that never come. Left: SIGKILL allows no last work, and a
rank that has made no read yet, or none since an edit of the fields, has no values to go by. A component's next job in
the same folder finishes those days.

**Cost.** Such a rank ends later by those writes, and in a guest by 1 s more, in which the others may begin a last file.

**Test.** tests/apps/test_archive_land_catches_up.py.
