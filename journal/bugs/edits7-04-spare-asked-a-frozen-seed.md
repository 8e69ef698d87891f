# An idle spare exited with 1 from a run that had finished

`edits7/04`

**Found by** an independent tester (a model) of the fix that made a spare's status true, which caused it.

**How it showed.** One seed froze for good before the end. The run finished, but a third of the spares said that the seeds had not told them.

**Cause.** A spare's question waited with one seed, drawn anew every 30 s. The others were gone before it turned to them.

**Fix.** A question waits with every seed.

**Cost.** A thread and a connection for each seed, in a spare, and on a machine whose broker has died.

**Test.** `test_the_end_is_heard_beside_a_seed_that_is_frozen`, in `tests/launch/test_hearing_of_the_end.py`.
