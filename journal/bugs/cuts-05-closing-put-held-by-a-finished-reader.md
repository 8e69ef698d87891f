# The closing put waited for a lagged reader that had finished

`cuts/05`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With a lag of `max_behind` periods, the closing put raised `PeerLost`, and the chain never passed its
first job.

**Cause.** `Coupling.held_after_close` left room only for the puts before the reader's next read.

**Fix.** It leaves room up to the output's `boundary`.

**Cost.** One more put may be kept for a closed reader.

**Test.** `test_a_lagged_reader_that_has_closed_leaves_room_for_the_closing_put`, in `tests/runs/test_closing_puts.py`.
