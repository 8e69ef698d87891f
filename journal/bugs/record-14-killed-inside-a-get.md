# A rank that was killed inside a get never got that step

`record/14`

**Found by** an independent tester (a model) of the record of clients' calls.

**How it showed.** `next_time` was past a read whose get had not returned.

**Cause.** A get must note its read before it returns, or a replaced rank could read on. The note was taken for the
return.

**Fix.** A get's last act is a store of the same number in a second word, with no call after it. If the rank's
connection has ended and the two differ, the read is offered again, also across a `down`. A read that is asked for again
counts as unread again. This mends what can be mended. Between that store and the model's use of the frame nobody can
know, and a rank that dies with its near broker, or is not on its machine, has no such word. Offering the last read
again in all those cases would repeat one after nearly every crash of a machine. The last read is always kept, so a
model that knows better may make it again.

**Cost.** One store for each get.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`, `test_a_get_in_which_its_rank_is_killed_is_unread`.

**What failed.** The second word cannot count for a rank that is only frozen: it may wake and return, and the step would
be read twice.

**Since 0.6.0.** A read whose receipt no holder has is [offered again, with a mark](../reads-in-doubt.md).
