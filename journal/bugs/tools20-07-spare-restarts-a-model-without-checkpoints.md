# A spare restarted a model that takes no checkpoints

`tools20/07`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** In a job with one more machine than the last, a reader got the values of t=10 to 14 for t=15 to 19,
with the status 0.

**Cause.** The lost machine's ranks were looked up by their shards, which keep the name of a rank's first machine.

**Fix.** The coordinator goes by the machine's share, with the function that deals the ranks out (`config/shares.py`).

**Cost.** None.

**Test.** `test_no_spare_restarts_a_model_without_checkpoints_that_has_moved_to_a_new_machine`, in
`tests/launch/test_shares_and_rewinds.py`.
