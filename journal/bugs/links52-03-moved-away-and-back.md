# A run that is moved to another file system, and back under another name, becomes another run

`links52/03`

**Found by** an independent tester (a model) of moved and restored folders.

**How it shows.** After `mv run /far/; mv /far/run prod`, with no job between, the run has a new `run_id`. `gridlink record` refuses its recording, so
the job fails. Nothing is lost.

**Cause.** That of [`links52/01`](links52-01-a-renamed-run-restored.md): the folder is just like a copy whose original was removed. It is partly a regression in the
same way, and the fix that caused it stays for the same reason.

**Remedy.** Move it back under its old name, run one job, and then rename it. That was tried on real runs. Once it has started under the new name,
the old name no longer helps, and it needs a new recording.

**Test.** `test_a_run_comes_back_from_another_file_system_under_another_name`, an expected failure in tests/known_issues/test_restored_folders.py.
It passes if the inode's generation is not heeded.

**Later.** The folder still gets a new `run_id`, but archives and recordings now go by the [seal and the list of starts](../sealed-folders.md).
