# A consumer lost its reads while it was restarted

`leads/01`

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** The supervisor's SIGTERM made a healthy rank close. Its producer ran on and freed over 40 steps, and
every later job failed with `StepReleased`.

**Cause.** A close ended the rank's subscriptions, though the rank was being started again.

**Fix.** Under a supervisor a consumer's close is final only after `Exited`, which is never sent for a task that was
signalled. See [closes](../closes.md).

**Cost.** A producer may wait up to `timeouts.lost` for a consumer that closes and lives on.

**Test.** `test_a_producer_waits_while_its_consumer_is_restarted` in `tests/launch/test_closes_and_restarts.py`.
