# Polls of several inputs missed a dead producer

`calls/04`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** A rank that polled eight inputs got only `Timeout`, 45 s after a producer's death.

**Cause.** Each survey looked at one of a rank's polls, and cleared the verdicts of all.

**Fix.** Each survey has all its polls, also while it waits in another call.

**Cost.** A survey's report has an entry for each poll.

**Test.** `tests/simulator/test_polls_meet_errors.py`: `test_polls_of_several_inputs_find_a_dead_producer`.
