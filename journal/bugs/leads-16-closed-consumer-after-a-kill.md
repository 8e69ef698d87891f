# A consumer that had closed before a kill lost its reads in the next job

`leads/16`

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** While the consumer took 4 s to start, its producer ran to the end and freed its steps.

**Cause.** The close of the last job stood, as in `connectors/08`.

**Fix.** The job's first `Relaunch` makes it void before any producer starts. See [closes](../closes.md).

**Cost.** As for `connectors/08`.

**Test.** `test_a_close_before_a_power_cut_does_not_count_in_the_next_job[air-ocean]` in
`tests/launch/test_closes_and_restarts.py`.
