# After `run.end` was raised, day 45 was still served as day 59

`cuts21/01`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** Both jobs gave 0 if the first end was no checkpoint, if the model died between its closing put and
its close, or if the new end was that put's time.

**Cause.** The first fix marked a guess only after a checkpoint at the end, sent the mark with the close, and judged it
only if the model happened to repeat the put.

**Fix.** Any put past an end that is no checkpoint is marked. The mark goes before the put. Once the end has been raised
to that put, `next_time` names it, so that it is repeated.

**Cost.** One more message for such a put.

**Test.** `test_a_guess_is_marked_with_its_put_and_counts_only_once_the_end_is_raised`, in
`tests/runs/test_closing_puts.py`.
