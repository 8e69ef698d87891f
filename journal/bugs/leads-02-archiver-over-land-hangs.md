# An archiver with checkpoints and a rank over land hung every later job

`leads/02`

**Found by** an independent tester (a model) who followed up earlier testers' leads.

**How it showed.** Three intervals into the second job, producer and archiver waited for ever.

**Cause.** A resumed rank took only the checkpoint that it had reached. The land rank was far ahead, and its incomplete
checkpoints had been withdrawn, so none in between could complete.

**Fix.** A rank takes every checkpoint after `restart_time`.

**Cost.** Those checkpoints, once for each job.

**Test.** `tests/apps/test_archive_histories.py`,
`test_a_rank_over_land_leaves_no_drafts_ahead_and_takes_every_checkpoint`.
