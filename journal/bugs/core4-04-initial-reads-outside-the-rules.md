# The reads of an initial file were repeated after an edit, and by a replaced life

`core4/04`, `core4/05`

**Found by** an independent tester (a model) of the core's fixes.

**How it showed.** After `--redecompose`, `next_time` offered the reads of an `initial` file again. A life that had been
replaced still made them.

**Cause.** Those reads pass no broker, and so were left out of the carryover and of the check of a life.

**Fix.** The carryover has the slowest rank's place among them, and each waits for far to confirm its life.
A slow holder then starved polls (`last4/04`). For a while they went without the answer, so that a replaced life could still
make them. They now keep [the rule of every get](a-replaced-rank-finished-its-poll.md).

**Cost.** One round trip for each such read, which now fails like any other if the brokers are gone.

**Test.** `tests/runs/test_where_an_input_begins.py`.

**A second reading.** A developer (a model) who had not written the change found that the new tests passed with the code that starved
polls. `tests/runs/test_initial_polls_and_slow_holders.py` fails with it.
