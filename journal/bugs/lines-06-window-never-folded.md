# A restart during a spill left a mean unfolded

`lines/06`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** A saved mean was never served, and both models ended with `PeerLost`.

**Cause.** Near looked only at the stream's last put to decide whether to fold. After a slow sync, that was the next life's.

**Fix.** Each saved put asks whether a batch is ready, by the one function that forms batches.

**Cost.** A look through at most eight waiting pieces for each put of a reduced output.

**Test.** `tests/simulator/test_lenders_and_totals.py`: `test_a_window_is_folded_though_the_next_life_puts_before_its_last_put_is_written`.
