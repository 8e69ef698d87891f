# A replay crashed if the model left by sys.exit(0)

`clients1/07`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `AttributeError`, and status 1.

**Cause.** Leaving takes a turn that uses the session, and a replay has none.

**Fix.** `ReplayLink` takes only its lock.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_replay_may_be_left_by_exit_0`.
