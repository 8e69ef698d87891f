# A chain keeps the weights of 0.4.0 in every job

`edits10/04`. **Open.**

**Found by** an independent tester (a model) of the last fixes to edits.

**How it showed.** Each job ended between checkpoints, and the third after the upgrade still had wrong values at the poles, with a warning.
Edits were refused, and so was the advised rewind, since the producer took no checkpoints.

**Cause.** The fix of `tools9/09` keeps the old weights for a whole job if a read must be repeated. That job leaves such reads too.

**Done, which is no fix.** The warning and the refusal name a way that needs no cut: `replay = "keep-first"` for the consumer, until it has a
checkpoint past those reads. That job has today's weights and takes edits. The first puts of the replayed steps stand, so for those steps the
consumer's state and what others read of it come from different weights.

**Weighed, and not built.**

- Changing over at the first new read is the exact fix. Producers and ranks would need two plans at once, which was too much for the last hour.
- Tolerating the mismatch unasked would mix two versions in a model that is declared exact.
- Refusing the second such job would also stop chains whose weights differ only in their last bits, as with `conservative2`. Only a
  threshold could tell them apart.
- Undoing `tools9/09` and `values10/01` was judged worse. A read would have two values, and any exact model with such weights would fail,
  be blamed, and have no way back to the old ones. As it is, a run goes on with the values that it always had, and is told in each job.

**Tests.** `test_the_old_weights_end_though_no_job_ends_at_a_checkpoint` is expected to fail.
`test_keep_first_is_the_way_for_jobs_that_never_end_at_a_checkpoint` tries the advice.
