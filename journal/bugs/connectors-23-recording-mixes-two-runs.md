# A recording mixed two runs that had the same token file

`connectors/23`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The replay gave the second run's frames and then the first's.

**Cause.** The label knew a run only by its token.

**Fix.** Once a rank has joined, and so knows the run's identity even on a machine that shares no folder, it checks it
against the file `run`. The label is changed only after that. A recording of 0.4.0 belongs to the first run that
continues it.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_run_with_the_same_token_is_refused`.
