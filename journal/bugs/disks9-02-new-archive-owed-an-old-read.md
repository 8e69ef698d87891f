# A branch's archiver raised `DataLost` for a read that it was never owed

`disks9/02`, `tools9/07`

**Found by** a developer (a model), with `python -m tests.chaos.combinations --first 410101 --uneven --archive`, and by an independent tester (a model) of the operator's tools.

**How it showed.** A run was rewound, went on, and was branched one read past that cut. The branch's archiver failed: a file "was never
written". It advised another `--out`, but the cause applies to every empty folder.

**Cause.** To note that an empty folder has heeded the run's rewinds, the first rank entered itself as having written its cells up to the
earliest cut. That entry then passed for a life that had died before its next file.

**Fix.** That entry has no cells, so a new folder is treated alike with and without earlier rewinds.

**Cost.** None.

**Test.** `test_a_new_folder_is_not_owed_the_first_read_of_a_rewind_that_came_before_it`, in `tests/apps/test_archive_histories.py`.
