# A wait that failed counted as the rank's own stall

`core9/01`

**Found by** an independent tester (a model) of the core.

**How it showed.** A rank's long get ended in `EndOfStream`, and its own readers got `PeerStalled` at once. So in 0.4.0.

**Cause.** The time of a rank's last call was set when a wait was answered or cancelled, but not when it failed.

**Fix.** It is set then too.

**Cost.** None.

**Test.** `test_a_wait_that_ends_in_an_error_is_no_part_of_a_stall` in `tests/runs/test_waiting.py`.
