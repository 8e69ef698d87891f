# A detached viewer ended the run, and every later job

`user/03`

**Found by** an independent tester (a model) of everyday use.

**How it showed.** It woke, exited on `StepReleased`, was restarted and exited again. `run` then killed the healthy
model.

**Cause.** The supervisor did not know of detached components.

**Fix.** The crash of a detached component with no outputs is logged, and it counts as finished.

**Cost.** One request for each crash of a pure consumer.

**Test.** `test_a_detached_consumer_that_fails_does_not_end_the_run` in `tests/launch/test_run_needs_evidence.py`.
