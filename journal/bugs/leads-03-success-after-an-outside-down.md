# `run` reported success after a `down` from outside

`leads/03`

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** The archiver had written 4 files of 30. `run` said "All components finished".

**Cause.** The archiver exits with 0 on `RunStopped`, as any model may, and the supervisor looked for a stop only after
a crash.

**Fix.** A task has finished only once the coordinator has answered `Exited`, which it refuses in a stopped run. The
exception is a task whose ranks had all closed in the status that `down` took first.

**Cost.** One request for each batch of exits.

**Test.** The first two tests of `tests/launch/test_run_needs_evidence.py`.
