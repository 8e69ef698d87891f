# A refused machine's ranks displaced the spare's

`launch/12`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** A replaced machine booted again. Its ranks joined before its broker was refused, and the whole model
restarted.

**Cause.** The ranks were started as soon as the broker listened.

**Fix.** The job's first `Relaunch` goes through the machine's own broker, which the coordinator hears only once it is
admitted.

**Cost.** As for `connectors/08`.

**Test.** `test_a_machine_starts_no_rank_before_its_broker_is_admitted` in `tests/launch/test_run_needs_evidence.py`.
