# An edit by 0.4.0 just before the upgrade lost cells

`tools4/06`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** 0.4.0 made an edit, and no rank joined. After the upgrade, saved reads lacked 32 of 104 cells, with no error.

**Cause.** An edit drops the plans, so there was none of 0.4.0 to keep (`values2/01`). Its carryover has no steps of the producer
ranks that the old weights did not need, and gives their rows as invalid.

**Fix.** While a carryover of an earlier release is untaken, `up`, `run` and `check` look for old ranks that lack reads. If today's
plan needs one for a read still to be made, or cannot be made, the start is refused. One more job with 0.4.0 stores a plan to keep.

**Cost.** The launcher reads those carryovers, and plans the input if some rank lacks a read.

**If the producer had taken it** under 0.4.0, the lacking rows look like values that were put as missing.

- With a plan of 0.4.0, that plan shows which cells were kept. If today's reads any other cell, even of the same rank, the input
  keeps the old one until it is past the steps that were saved at the upgrade. An edit or gain waits for that too.
- With none, the first start looks at the pieces. One that was filled in has no put's digest, and has a row that lacks a put in
  every plane. If today's plan needs its rank, the start is refused as above.
- An edit notes such reads in `whole_from`, so that a later edit of `weights` or `strays` is refused as in any other run.

A mean with cells that were really put as missing may be doubted too. That costs one more job, and no read.

**Wrong guesses.** Neither the run's identity nor the manifest's digest tells the first start after an upgrade: 0.4.0 wrote both.

**Test.** `tests/runs/test_kept_weights_are_replaced.py`, on four folders that 0.4.0 edited. The last point above has no test.
