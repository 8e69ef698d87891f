# A copy took over its original's earlier `--out`

`links51/01`

**Found by** an independent tester (a model) of run folders, copies and archives. 0.6.0 has it too.

**How it showed.** A run was copied, and went on with another `--out`. The first was not noted at its present path: it was renamed, or 0.6.0 wrote it.
The copy wrote there in silence, and its rewind moved the original's valid days away.

**Cause.** The attempt at [`tools50/01`](tools50-01-a-copy-was-refused-its-own-archive.md) took a folder with only later days for one with all of them.

**Fix.** That attempt is undone.

**Cost.** `tools50/01` is open again. It is a refusal, and loses nothing.

**Test.** `test_nor_with_one_that_its_original_has_left_for_another`, in tests/apps/test_archive_jobs.py, seen to fail without the fix.
