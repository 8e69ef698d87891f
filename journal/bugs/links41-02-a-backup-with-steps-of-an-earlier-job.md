# A backup whose steps were of an earlier job than its records could not go on

`links41/02`

**Found by** an independent tester (a model) of [the fix](tools40-02-a-backup-across-jobs.md) for the other order. 0.6.0 has it too.

**How it showed.** A slow `tar` took `data/` in one job, and the store in the next. Every start raised `DataLost`, and `rewind` refused every cut. So it
went with 5 of 30 slow copies. If the job had only ended, `rewind --to` was accepted, but the first start after it still raised `DataLost`.

**Cause.** A rewind gave up later steps only for disks of the shard's last job. And the records' marks still told of the steps that it had given up.

**Fix.** `rewind --to` takes the disks of any job on record, unless the run has since been edited, or rewound to before their checkpoints. The marks
of a shard whose steps are given up no longer count. As before, no start does this by itself, and a plain `rewind` only names the cut.

**What failed.** The first try hid the last epoch of every such shard. One that is kept in memory finds its digests by that, and its ranks were
refused. The second refused any rewind in between. But with `recover = "together"` the copy's own failed start makes some, and 2 of 10 copies stayed stuck.

**Cost.** None outside `rewind`.

**Test.** `test_steps_that_are_older_than_the_records_go_on_at_the_first_start`, in tests/runs/test_copies_across_jobs.py. Each kind of copy was seen to
fail without the fix. `test_nor_from_steps_that_an_edit_or_a_rewind_has_left_behind` pins what stays refused.
