# A backup that was made across two jobs of 0.6.0 could not go on (partly open)

`links43/02`

**Found by** an independent tester (a model) of the mended fixes to voters and backups. It is no regression.

**How it showed.** 0.6.0 ran a chain of jobs, and a backup had `data/` from one job and the rest from another. This release's `rewind --to` refused the cut
that the steps reach, whether [the steps](links41-02-a-backup-with-steps-of-an-earlier-job.md) or [the records](tools40-02-a-backup-across-jobs.md) were
the older part, in two runs of two each. Both went on if this release had run the chain.

**Cause.** Both fixes ask that the disks have heard of as many edits as the records have. 0.6.0's disks do not say, so `Witnessed.edits` is `None`, which
`_later_jobs` and `_leads_to_records` in launch/edits/live_copy.py find to differ from 0.

**Fix.** Where the steps are the older part, the count is not needed. An edit empties the records' list of jobs, so a disk whose job is on it has missed none.

**Cost.** None.

**Test.** `test_steps_of_0_6_0_that_are_older_than_the_records_go_on_too`, in tests/runs/test_copies_across_jobs.py, seen to fail without the fix. The test after it holds
that an edit or a rewind in between is still refused. This release writes the disks, and the count is left out as they are read. The tester's script, with 0.6.0 itself, holds too.

**Still open** where the records are the older part, with an expected failure in tests/known_issues/test_backups_of_0_6_0.py. They cannot show that no edit followed, and
an edited run's steps must not be read by the old run file. One attempt took up the very next job, on the guess that an edit uses up a generation of its own. It does not:
the first job after an edit runs in the edit's generation, so a disk says 2 after one job whether or not an edit followed it.
