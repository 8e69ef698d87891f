# A read that had been made was forgotten

`record/12`, `experiments/19`, `record/10`, `record/15`, `known/27`, `known/28`, `core1/07`

**Found by** the independent testers (models) of the record of clients' calls, of experiments and of the core.

**How it showed.** After a clean `down`, `next_time` offered the last read again. After a failover or a restart its
credit was gone, so two models hung or got a false `Deadlock`. And a get did not count as a call, which gave a false
`PeerStalled`.

**Cause.** A get only noted its read in shared memory, to ride on the next put, and a seal dropped the notes. The guess
that made up for that left out time 0, and ranks that wait in a get.

**Fix.** Each get sends its cursor as it ends, and puts carry none. Near takes in the notes as it seals, and counts that
as a write, so that its disk is the newer. A new life that waits in any call for a later time has made the read. See
[the decision](../cursors.md).

**Cost.** One message to far, one entry of the log and one answer for each get. No get waits for them, unless the next
comes at once.

**Test.** `tests/simulator/test_step.py`: the two cases of a frozen consumer,
`the_run_is_stopped_before_far_has_a_cursor`, and `two_models_lose_their_notes…`.
`tests/runs/test_waits_on_fresh_evidence.py`, `test_a_get_counts_as_a_call_of_its_rank`. The models' variants
`cursor_rides` and `seal_drops_note`.

**What failed.** Eight scripted cases of the simulator had relied on the cursor staying behind, or on the seed's luck.
They now hold up the message that they need late. One of them, the zombie's, took its successor's read for the zombie's.
The variant `credit_by_cursor` no longer gets stuck, since the cursor always arrives, and is gone.
