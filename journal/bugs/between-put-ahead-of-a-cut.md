# A rewind kept half of the put ahead of its cut, or lacked it

**Found by** an independent tester (a model), under random faults. No release had it.

**How it showed.** All three need an output that is read between its puts.

1. One rank made the put at the cut, and another crashed before it. After the rewind, that step was half of each history.
2. A reader used that put before its checkpoint, and a power cut took it. The reader's later gets had another version.
3. With several checkpoints for each put, a changed model's repeat of the kept put raised `ReplayMismatch` after a restart.

**Cause.** The put belongs to the stretch before the cut, but most models make it after their checkpoint. Nothing waited for it, or synced it.
The simulator's model made it before, as an emulator does. In 3, a rank asked whether it began at a rewind's cut, not whether a rewind had kept the put.

**Fix.** Rule 28 of the protocol. If the run rewinds by itself, a rank defers its checkpoint until it has made that put, so the last cut is always
whole. In other runs a checkpoint serves a restart, and is as before. There a rewind refuses a cut whose put only some ranks have, or that
a reader has used and no disk has.

That first refused an ice sheet with monthly puts and daily cuts, which cannot put early. Its reader has a lag, and never uses the put ahead. So
such an output now has ordinary cuts (`puts_ahead`).

| Other option | Verdict |
| --- | --- |
| Refuse every checkpoint that comes before the put | No. That refuses the manual's own loop, and a period that does not divide `checkpoint_every` |
| Only pass over such cuts | No. A model may have removed the earlier restart file, and the run may keep one cut |
| Forget the put at all ranks, if one lacks it | Not built. It does not mend 2, a mean may have folded the put, and each rewind would need a record for each output |
| Take a deferred checkpoint at `close` | No. A crash in the next job's first put would spoil the last cut |
| Defer any number of checkpoints | No. After three, the model's own producers wait for it |

**Cost.** If the run rewinds by itself, a job must make its last put even where only `"hold"` reads it, or its last checkpoint does not count. And a
model with several checkpoints for each put must make that put first if a reader uses it early, as the stand-in now does.

**Replaced.** Deferring had [more costs](a-checkpoint-returned-unsaved.md), and gave way to [a cut that waits](../a-cut-holds-the-puts-it-needs.md).

A deferred checkpoint's `receipt.wait()` returns at once, as the plain call does. It also did so after a close had dropped the checkpoint, and now raises.

**Tests.** `tests/runs/test_put_ahead_of_a_cut.py`, `tests/simulator/test_between.py` and `protocol/ahead.m`.
