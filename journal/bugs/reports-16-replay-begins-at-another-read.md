# A replay's next_time gave a read that the run had passed over

`reports/16`, `connectors/10`

**Found by** an independent tester (a model) of the values that users are given, and another.

**How it showed.** The replay raised `DataLost` at an `initial` read that had never been recorded.

**Cause.** The run's `next_time` began at the first window, and the replay's at the first read that is due.

**Fix.** A replay begins with such a read only if it was recorded, so it follows the model whichever it did.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_replay_begins_with_the_first_read_that_the_model_made`.
