# A gain, or an edit of `units`, breaks an exact replay

`edits10/05`. **Open.**

**Found by** an independent tester (a model) of the last fixes to edits.

**How it showed.** A job ended between checkpoints. The next took a gain of `vectors` or `extensive`, or other `units`, and the consumer got
`ReplayMismatch`. Only the edit of `units` can be undone.

**Cause.** These hold for saved steps too, and nothing asks whether those must be repeated.

**Tried and withdrawn.** A refusal of a gain if an exact consumer has reads and puts past its checkpoint, and `_are_planned_differently`.
It passed the tester's script, but also refused gains between equal grids, whose plans differ though their replay succeeds. A run of 0.3.0
may need those gains to be upgraded. No refusal was tried for `units`: a model may drop its own conversion in the same edit.

**The way round.** Make the edit at a checkpoint. A job with `replay = "keep-first"` also gets past it, even after the failure.

**Tests.** `test_an_edit_that_is_taken_does_not_break_an_exact_replay` is expected to fail. `tests/runs/test_gain_before_a_replay.py` tries
the advice, and the equal grids.

**Since fixed** by [one rule for edits](../one-rule-for-edits.md). Its test passes.
