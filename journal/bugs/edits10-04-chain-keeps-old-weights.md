# A chain keeps the weights of 0.4.0 in every job

`edits10/04`.

**Found by** an independent tester (a model) of the last fixes to edits.

**How it showed.** Each job ended between checkpoints, and the third after the upgrade still had wrong values at the poles, with a warning.
Edits were refused, and so was the advised rewind, since the producer took no checkpoints.

**Cause.** The fix of `tools9/09` keeps the old weights for a whole job if a read must be repeated. That job leaves such reads too.

**Fix.** The input changes over at the first read that no rank has made, within the job: see
[the design](../weights-of-an-earlier-release.md). 0.5.0 only warned, and advised `replay = "keep-first"`.

**Weighed, and not built.**

- Tolerating the mismatch unasked would mix two versions in a model that is declared exact.
- Refusing the second such job would also stop chains whose weights differ only in their last bits, as with `conservative2`. Only a
  threshold could tell them apart.
- Undoing `tools9/09` and `values10/01` was judged worse. A read would have two values, and any exact model with such weights would fail,
  be blamed, and have no way back to the old ones.

**Tests.** `test_the_old_weights_end_though_no_job_ends_at_a_checkpoint`, and `tests/runs/test_replay_across_the_upgrade.py`.
