# A get that never returned came to count as made

`core3/02`, `core3/03`, `core3/06`, `record/14`

**Found by** an independent tester (a model) of the core.

**How it showed.** `next_time` was past a read whose get had not returned, in three ways. A rank was killed in the get,
and its next life ended before any get. Or the get was interrupted, and the rank lived a little longer before it
crashed. Or the rank was paused while it filled `out`, its far holder failed over or its successor joined, and it was
then killed.

**Cause.** The fix of `record/14` kept the fact only in near's memory, tied to one segment. And a get noted its read
before its longest part: filling `out`, converting units and merging.

**Fix.** A get now has two parts. `fetch` does all that takes time, and `commit` then notes the read and sends the
cursor. If the attachment has ended between them, the read is logged with the next one first. A get that is taken back
is told to both holders by the log, by the rank that was interrupted or by its successor as it joins. What is left is
the few microseconds from the note to the return, if the rank's machine dies or the shard moves just then. No fix is
possible for that: two processes cannot agree on the last instruction before a crash.

**Cost.** A get whose shard moves between its two parts waits for the move, even past its `timeout`, because `out` has
been written by then. If the run stops instead, it raises with `out` holding that read.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`: `test_a_get_in_which_its_rank_is_killed_is_unread`, and the
two before it.

**What failed.** Taking back every unreturned note at a seal was rejected. A live rank nearly always goes on to return,
and would read that step again after a `down`.
