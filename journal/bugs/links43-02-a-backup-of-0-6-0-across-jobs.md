# A backup that was made across two jobs of 0.6.0 cannot go on (open)

`links43/02`

**Found by** an independent tester (a model) of the mended fixes to voters and backups. It is no regression.

**How it showed.** 0.6.0 ran a chain of jobs, and a backup had `data/` from one job and the rest from another. This release's `rewind --to` refused the cut
that the steps reach, whether [the steps](links41-02-a-backup-with-steps-of-an-earlier-job.md) or [the records](tools40-02-a-backup-across-jobs.md) were
the older part, in two runs of two each. Both went on if this release had run the chain.

**Cause.** Both fixes ask that the disks have heard of as many edits as the records have. 0.6.0's disks do not say, so `Witnessed.edits` is `None`, which
`_later_jobs` and `_leads_to_records` in launch/edits/live_copy.py find to differ from 0.

**Fix.** No fix was tried. The tester's idea is to accept `None` if the run has had no edit. Where the records are the older part, they cannot show that.

**Test.** An expected failure for each order, in tests/known_issues/test_backups_of_0_6_0.py. This release writes the disks, and the count is left out as
they are read. Both pass with the count left in.
