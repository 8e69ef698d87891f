# A restart gave a component's readers `EndOfStream`

`launch/02`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** One rank was killed. The supervisor's SIGTERM made the healthy one close, its reader quit, and the
run exited with 0 without the later steps.

**Cause.** The supervisor announced a restart only after it had started the new processes, and the brokers took any
close for final.

**Fix.** The supervisor announces `Relaunch` and waits for the answer before every signal and every start. The brokers
ignore the close of a replaced life. See [closes](../closes.md).

**Cost.** Two requests and one status for each restart, on each machine that restarts a producer.

**Test.** `test_a_producer_that_closes_as_it_crashes_or_is_ended_keeps_its_readers` in
`tests/launch/test_closes_and_restarts.py`.
