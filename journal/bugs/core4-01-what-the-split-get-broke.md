# Three slips of the confirmed and split get

`core4/01`, `core4/02`, `core4/03`

**Found by** an independent tester (a model) of the core's fixes.

**How it showed.** A `get(timeout=0)` never returned a saved step while other ranks of a synced shard read from a slow
disk. An interrupted get of an `initial` file was passed by the next life. A get whose rows came together with the news
of a failover was offered again after a kill.

**Cause.** The fix of `record/09` made each get wait for its own confirmation, which a short poll had no time for, and
its logged get queued behind the others' syncs. The fix of `core3/07` told the holders before the get had returned. And
a rank that was between attachments passed for one with no segment, whose read needs no note.

**Fix.** A poll waits up to 50 ms for its confirmation, and the next poll takes one that came late. A read of an
`initial` file is told only by the input's next get, a close or an abort, so a kill repeats the last one and never
passes it. A rank that is not attached logs its read with the next attachment before the get returns.

**What failed.** Taking a late confirmation let [a replaced rank finish its poll](a-replaced-rank-finished-its-poll.md),
whose fix has replaced that part.

**Cost.** None.

**Test.** `tests/simulator/test_confirmations.py`, `tests/runs/test_calls_that_are_broken_off.py`,
 and `test_an_interrupted_get_of_the_initial_file_is_unread` in
`tests/runs/test_where_an_input_begins.py`.
