# A copied experiment was refused its own copy of the archive

`tools50/01`

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 went on.

**How it showed.** A stopped experiment was copied with `cp -a`, with its run folder and the `--out` beside it. The copy's archiver was refused the copied archive.

**Cause.** A copy may not take over an outside archive while its original is in sight. That rule did not ask whether the folder was the original's at all.

**Fix.** The copy goes on if the original has not noted this folder as its own, and has another that reaches at least as far. That is looked for where the original has noted
its archives, and at the same place beside it as this one has beside the copy. The second finds those that only 0.6.0 wrote, and experiments that were moved whole.
An original's folder that was only renamed stays refused, as does one of which there is a mirror.

**What is left.** If only 0.6.0 has run the original, and the copy's archive has another name or place, the original's cannot be found. The copy is refused, and needs a new `--out`.

**Cost.** A few looks at folders, in a copy's first job.

**Tests.** `test_and_with_its_own_copy_of_one_outside_the_runs_folder`, in tests/apps/test_archive_jobs.py, seen to fail without the fix. The test after it holds what stays refused.
