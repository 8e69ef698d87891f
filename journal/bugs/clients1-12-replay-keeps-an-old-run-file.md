# A replay went by the run file of before an edit

`clients1/12`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** It raised `OutOfRange` by a range that had been widened.

**Cause.** The label was written again only for a new end or a rewind.

**Fix.** It follows the latest job that was recorded. Edits that would change the stored frames' meaning or places are
still refused.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_replay_has_the_outputs_of_the_last_job_that_was_recorded`.
