# A rank over land left the last days of a job half written

`edits2/04`, `edits2/07`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** A guest archiver lacked the last days and their month. So did a component whose next job had another
`--out`. Every process exited with 0.

**Cause.** A rank without sources holds no step and follows by polling, up to 2 s behind. When the run stopped, or on
SIGTERM, it left at once.

**Fix.** The other ranks write its cells, so no file waits for it: see `journal/ranks-without-sources.md`.

A first fix had it catch up as it left, and on SIGTERM. That could not help after SIGKILL, or before its first read.

**Cost.** See there.

**Test.** `tests/apps/test_archive_land_holds_up_no_file.py`.
