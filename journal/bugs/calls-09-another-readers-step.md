# An error named another reader's step

`calls/09`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** The atmosphere was told of an output that only the archive reads.

**Cause.** The survey kept one root cause for each rank, made for the first coupling by name.

**Fix.** It keeps one for each rank, coupling and time. Status shows the earliest.

**Cost.** None on the usual path.

**Test.** `tests/simulator/test_polls_meet_errors.py`: `test_an_error_names_the_step_that_its_own_call_needs`.
